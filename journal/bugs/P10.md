# P10: an oversized row was fetched again and again

## Found by
An independent tester (a model).

## How it showed
One reader of a 300 MB row made other misses take 15 times as long.

## Cause
Nothing remembered that the row was too large.

## Fix
In 8e69c2d. The query checks the row's size, and the node remembers the outcome until the row changes.

## Cost
None known.

## Test
`TestReadsOfAnOversizedRowSpareOtherKeys` counts the fills. It fails if the node does not remember the outcome.
