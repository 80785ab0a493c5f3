# H410: A reader got no `LOST` where the row's writer did

## Found by
An independent tester (a model), on real processes.

## How it showed
A primary was cut off from the node, and a session read a write by way of a replica. A backup was restored, and grew past the write out of sight. The writer got `LOST`, and the reader the older row.

## Cause
A read may be of a successor's log, so it was spared as far as a node had served in the run's name. Only a commit that a probe of the primary had covered ended that.

## Fix
The notes must leave room for such a successor. They do not after a recovery that nobody saw, nor if no noted run began between this one's start and the feed's last commit.

The first attempt counted every such commit as the run's own, unless a replica had run through the restart. That gave a false `LOST` in 8 of 200 seeds of plain restarts.

That left a restored server which writes a cached row before it passes the token, and restarts, all unseen. [D208](D208.md)'s second fix closed it, and replaced all of the above.

## Test
`TestAReadInARunsNameIsKeptOnlyAsFarAsThatRunsLog`. The last history used to be asserted as kept there.
