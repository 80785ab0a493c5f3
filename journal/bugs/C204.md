# C204: A fallback hid a lost write

## Found by
An independent tester (a model).

## How it showed
After an asynchronous failover, eight sessions whose writes were gone got the older row with no error.

## Cause
Nothing held a token's parts against the server that answered the query.

## Fix
After the query, the primary of each part's shard must be the very run that made the part. Otherwise the session makes a strict read, and the nodes judge it. To check before the query would miss one that waits through the failover.
If no node answers, the read is refused. At a share of 0 the nodes may be gone for good, so there the doubt is reported once as `ErrWriteLost`.

## Cost
A round trip to the primary after such a query, which concurrent reads share.

## Test
`TestSessionsKeepTheirPromisesThroughARandomRamp` and `TestAWriteOfAnEarlierRunIsNotPassedOverWhileNoNodeCanJudgeIt`.
With the checks after a query taken out, it failed for 10 sessions.
