# V303: Reading a table as its owner refuses three commands

## Found by
An independent tester (a model).

## How it showed
The set-up fails for a member of the table's owner without the `SET` option. A superuser's `freshet.digests` fails in a read-only transaction, and for a table with forced row security. The tester saw a release fail for such a table too.

## Cause
Since [F136](F136.md), these read through a materialized view that belongs to the table's owner.

## Why it is open
No fix was tried. To read directly would run the owner's code with the caller's rights again.

## Test
`TestReadingAsTheOwnerRefusesNoCommand`, which is expected to fail.
