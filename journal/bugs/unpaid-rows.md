# A look-up's fill can read rows that it has not paid for

**Open.** No answer is wrong. A fill pays for its list's bound before the query, and the planner decides what is read. The statement's timeout of 0.9 s is the only limit.

`TestAListReadsNoUnpaidRowsWhateverItsIndexes` is expected to fail. It makes ten fills of an empty list with a bound of five, inserts 2,000 rows, and makes ten more. On PostgreSQL 18:

| Case | Rows read | Why |
| --- | --- | --- |
| A partial index that is wider than `where` | 20,000 | The catalog [accepts it on purpose](../look-ups.md#is-there-an-index). |
| `(rider)` beside `(rider, status)` | 20,000 | They tie while the statistics show one row for each rider. |
| `(at)` beside `(rider, at)`, analyzed while empty | 12,000 | The plan stays for [up to 1,000 fills](../reading-look-ups.md#fills) on each connection. |

## Why it is open

None of these was built.

| Option | Against it |
| --- | --- |
| Demand an exact partial index | It refuses schemas that work well, and leaves the third case. |
| Limit the rows before `where` is tested | A short list would become an error, and the query could no longer use a partial index. It too leaves the third case. |
| Name the index | PostgreSQL has no hints without an extension. |
| Read `pg_stat_get_xact_tuples_returned` after each batch, and charge the excess | This is the likely fix, and covers all three. It needs a count in each fill's result, and debt that outlives a keeper. One busy key would then slow all of its shard's misses. |
