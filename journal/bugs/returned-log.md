# returned-log: A false `LOST` after a log that had been cut short came back (partly open)

## Found by
An independent tester (a model), in random histories on real processes. We traced it with new ones.

## How it showed
Sessions whose writes were all there got `LOST` in 18 of 48 random histories of restores, second primaries, failovers and paused nodes. In each, an older copy of the disk had run for a while,
beside the primary or in its place, and the store had then gone back to the original log.

## Cause
The copy cut every earlier run short, and a return gave its log back to the last run at most. Nodes merge what they know by the shortest cut, so one that had been paused through the return also spread its cuts to the others.

## Fix
A return *forsakes* the runs in between: what they wrote is lost, and what they cut is given back. A log has returned if its run answers again, a replica that has it is promoted, its own server restarts while the copy ran
elsewhere, or a run begins at the very end of one of its runs. In a merge, an account that knows a run to be forsaken corrects one that does not, if it knows all that one's runs.

Our first version worked the cuts out again from where each run began. A node that starts late knows only a bound on that, so it brought back writes that an earlier restore had discarded. A run's start is now lowered to the cut that it made.
It also trusted the order of the runs, although a merge put those that a node had missed first. They now go in their place.
And it took any restore at a forsaken run's address for that run's return.

**Still open:** a copy that ends at no position that the nodes know, where both logs have records. Either log can have led there, and the probes show nothing of a log's content, so the writes of both are reported.

## Cost
Two logs that end at the same byte by chance are taken for one, and a loss then goes unreported. So is a copy that is moved to the original's address, if it wrote unseen at the last and ends within 16 MB past the original.

## Test
All cases of `TestALogThatReturnsBringsBackAllItsRuns` get a false `LOST` without the fix, and so does `TestAWriteThatASecondRestoreBringsBackIsNotLost`. `TestAWriteThatAnUnknownCopyBringsBackIsNotLost` is expected to fail.
