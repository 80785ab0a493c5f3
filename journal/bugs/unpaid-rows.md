# A look-up's fill can read rows that it has not paid for

No answer was wrong. A fill pays for its list's bound before the query, and the planner decides what is read. The statement's timeout of 0.9 s was the only limit.

The test makes ten fills of an empty list with a bound of five, inserts 2,000 rows, and makes ten more. On PostgreSQL 18:

| Case | Rows read | Why |
| --- | --- | --- |
| A partial index that is wider than `where` | 20,000 | The catalog [accepts it on purpose](../look-ups.md#is-there-an-index). |
| `(rider)` beside `(rider, status)` | 20,000 | They tie while the statistics show one row for each rider. |
| `(at)` beside `(rider, at)`, analyzed while empty | 12,000 | The plan stays for [up to 1,000 fills](../reading-look-ups.md#fills) on each connection. |

## Fix

A batch's first and last statements read the session's counts of rows. What is far over the bound becomes the table's debt. The guard pays that from half of its share, and at first leased none of the table's keys meanwhile, which was [a bug](Z301.md).
To take it all from the share at once would let one key stop the whole shard's misses.

It is paid afterwards, so one second can still have more rows. A debt is cut off at 30 s, and ends with its keeper.

At first a table of over 16 partitions was not counted, to spare each fill the work for each partition. It now is. Past 128 partitions, a batch is counted as a whole and its keys share the debt, since a count for each would outlast their permits. After one such debt, the connection fills the table's keys one by one.
To scan all of `pg_index` for the indexes that had been read saved only a tenth, and was dropped.

## Cost

Two looks at `pg_index` for each batch of a look-up. One with a bad plan now has its misses delayed or refused.
A lone fill took 0.65 ms with or without the count on 64 partitions, and 4 ms in place of 0.65 on 1,000.

## Test

`TestAListPaysForTheRowsThatItReadsWhateverItsIndexes` and `TestATableWaitsUntilItsRowsArePaidForAndOthersGoOn`.
The first replaces a test which asked that the rows not be read at all.

## Not built

| Option | Against it |
| --- | --- |
| Demand an exact partial index | It refuses schemas that work well, and leaves the third case. |
| Limit the rows before `where` is tested | A short list would become an error, and the query could no longer use a partial index. It too leaves the third case. |
| Name the index | PostgreSQL has no hints without an extension. |
