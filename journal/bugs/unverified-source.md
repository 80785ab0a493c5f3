# A guard that streamed from an unverified replica filled nothing

## Found by
The simulator, in one of 1,000 new seeds of `TestReplicasWithoutNamesDoNotStopAShardBesideADeadPrimary`.

## How it showed
After a failover, the one replica left had no name, and a keeper could not verify its log. Every miss that went to that keeper was refused, for as long as that lasted. No answer was wrong.

## Cause
An unverified replica neither fills nor validates a stream. The primary fills only after a look at its locks, and a keeper asked for that only while it had no stream and no current replica. This one had both.

## Fix
It also asks while its stream is late, no replica that answers is verified, and the other keeper streams well from the primary.

Our first fix lacked that last condition. Primaries that had been deposed then gave fills, and one scenario had five times its needless alarms.

## Test
`TestThePrimaryIsLookedAtWhileTheStreamIsFromAReplicaThatIsNotVerified`.
