# A Node.js watch brought lost writes back, repeated a loss, or gave a lost row

## Found by
An independent tester (a model). A reviewer (a model) reasoned out the third.

## How it showed
After losses on two shards, all of a session's reads got `LOST` for as long as it had a watch. A loss that a watch had reported came again at the next read. And a watch could yield a row after its session had been told that it was lost.

## Cause
A watch kept its first copy of the session's token, and merged that back with each row. Its report took out only its last row's parts. The session remembered only its last loss.

## Fix
After any loss, a watch asks a node about both its own token and its session's, reports what is lost once, and begins afresh from the session's. A session remembers all lost parts.

To begin afresh at once would have let a watch go back with no report of its own, when a read had taken the session's.

## Cost
Two round trips for each of a session's watches after a loss.

## Test
"a watch does not bring back ...", "a watch gives no row ..." and "a watch's report covers ...", in clients/node/test/watch-rules.test.ts.
