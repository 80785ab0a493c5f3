# J912: A job's lost write refused all reads with no session

## Found by
An independent tester (a model).

## How it showed
A job ran in one `cache.session`, and only wrote. After a failover had undone one of its writes, all of about 50 reads with no session in 30 s were refused. Release 0.6 did not have this; the fix of [J903](J903.md) brought it.

## Cause
Such a read was refused while any open session had a loss that it had not been told of. A job has no response that would clear it.

## Fix
Only open requests count, and the sessions within them. A session that outlasts its request is a job.

## Cost
J903 is open again for jobs. A request that stays open, such as a WebSocket's, still prolongs the refusals.

## Test
"a job's lost write refuses no read that has no session...", in clients/node/test/http-rules.test.ts.
