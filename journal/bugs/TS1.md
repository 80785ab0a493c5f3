# TS1: A slow clean shutdown of a quorum's primary stopped all reads

## Found by
An independent tester (a model).

## How it showed
The shutdown's checkpoint took over a second. Both replicas were then `Adrift`, and the promotion of one emptied the shard.

## Cause
The probes' sessions end before the checkpoint. Its record comes later, and the sender exits at once. So the next probe of a replica showed more log and no receiver, which passed for log of unknown origin.

## Fix
Log is the old run's if the probe just before showed the primary's own connection, that has now ended, and the gain is what a shutdown ends with: 120 bytes to 8 KiB (`Member.sawShutdown`).
Trusting any gain after such a probe was rejected: a dead connection can give way to a restored primary, or to its archive, between two probes.

## Cost
Up to 8 KiB from another source would pass too, if it came in the very interval in which the old connection ended, and that source was gone by the next probe.

## Test
`TestReplicasStayWitnessesThroughASlowShutdown` failed before. The tester's script was served through 4 stops of 4, and the promotion cost no fill.
