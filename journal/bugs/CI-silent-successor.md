# CI-silent-successor: a test had 2 s to kill a primary

## Found by
A run of the end-to-end tests (by a model) on a crowded machine.

## How it showed
In `TestAFailoverWithNoPromotionIsAdmittedAndItsLossReported` the successor was never admitted, and the status asked for `freshet promoted`.

## Cause
The test was wrong. It stopped the replica, wrote, read the write, and then killed the primary. If that took over 2 s, the keepers rightly struck the replica off the record's successors.
A start with no promotion has no date, so nothing else could admit it ([D205](D205.md)).

## Fix
The replica misses the write because its link is cut, and goes on answering. The checks are unchanged.

## Cost
None.

## Test
With a pause of 4 s before the kill, the old test failed and the new one passed. Without it, the new one passed 16 of 16 under the race detector.
