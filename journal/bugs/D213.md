# D213: `Decode` gave a row another table's types

## Found by
An independent tester (a model).

## How it showed
A process that had read only `blobs` decoded the bare bytes of a trip. The text `done` came out as three bytes.

## Cause
Bare bytes get the types of each known table with such columns ([TB7](TB7.md)), and a node described only the tables that the client had read.

## Fix
A node describes all its tables. Where two differ, `Decode` fails.

To give bare bytes no types was rejected. Programs that copy their own rows, as the manual allows, would fail on `done` and not on `riding`.
What is left is a row of a store that the process has never read, or from before a retyping that it never saw, whose columns all have the names of a known table's. Its bytes are those of a true copy, so nothing can tell the two apart. The manual sends it to `json.Unmarshal`.

## Cost
One frame for each table on each connection, and again after a change of types.

## Test
`TestARowOfATableThatThisProcessNeverReadGetsNoOtherTablesTypes`.

## Still open
The row of a store that was never read. `TestBareBytesOfAnUnreadStoreGetNoLookalikesTypes` is expected to fail.
