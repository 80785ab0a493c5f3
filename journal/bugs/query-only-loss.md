# query-only-loss: A write that a session saw only through its query is lost with no report (open)

## Found by
A model, while it fixed [C204](C204.md).

## How it showed
A session's query showed another's write, an asynchronous failover discarded it, and the next query gave the older row.

## Cause
A query gives no position, so the token has nothing to hold against the new primary. The application had this gap before it adopted Freshet.

## Fix
None yet. These were thought through, and not built:

- Ask the primary for its position after each query. The client does not know a key's shard, so that is a round trip to every primary, and every query fails while any is down.
- Follow each query with a strict read, which gives the key's part. Each query would then wait for Freshet, and fail with it, at any share.

## Cost
None.

## Test
`TestASessionThatSawALostWriteOnlyByItsQueryIsTold` is expected to fail.
