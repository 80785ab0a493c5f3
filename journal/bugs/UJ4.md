# UJ4: with `quote_all_identifiers`, a sharded store refused all reads

## Found by
An independent tester (a model).

## How it showed
The set-up succeeded, but reads were refused as if the routing column had changed, and `freshet.token` took another shard's key: 3 of 3.

## Cause
`freshet.keys` knew a key's type by the text of its output function, which that setting puts in quotes.

## Fix
It reads the function's name from the catalog. No other query compares such text. The view is new in this release, and is not replaced where a development build has made it.

## Cost
One more catalog lookup for each key column.

## Test
`TestKeysAreRoutedWhenAllIdentifiersAreQuoted` fails without the fix.
