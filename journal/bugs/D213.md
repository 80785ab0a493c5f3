# D213: `Decode` gave a row another table's types

## Found by
An independent tester (a model).

## How it showed
A process that had read only `blobs` decoded the bare bytes of a trip. The text `done` came out as three bytes.

## Cause
Bare bytes get the types of each known table with such columns ([TB7](TB7.md)), and a node described only the tables that the client had read.

## Fix
At first a node described all its tables, so that `Decode` failed where two differed. That left a store which the process had never read.

Now no type goes by columns' names. The client notes a hash of each row that it hands out, with its type, in a table of 4 MB. Bare bytes have the types with which those very bytes were read, or none, and then a value that may be base64 is an error.

To give bare bytes no types at all was rejected. Programs that copy their own rows, as the manual allows, would fail on `done` and not on `riding`.

## Cost
A hash and a cache line for each read, which was not timed. A bare copy that is kept while some hundred thousand other rows are read, or one row cut out of a list, can now fail to decode. `Row.Clone` has no such limit.

## Test
`TestBareBytesOfAnUnreadStoreGetNoLookalikesTypes`, which was an expected failure, `TestARowOfATableThatThisProcessNeverReadGetsNoOtherTablesTypes` and `TestACopyIsKnownByItsBytesAmongManyOtherReads`.
