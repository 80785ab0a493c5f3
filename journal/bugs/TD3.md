# TD3: N27's fix emptied the shard when Patroni restarted a crashed primary

## Found by
An independent tester (a model), attacking the fix of [N27](N27.md).

## How it showed
199 of 200 warm keys were filled again after each crash. No answer was wrong.

## Cause
Patroni starts a crashed primary as a standby and promotes it. The restart ended its verification, no primary was there to renew it, and promoting a member that is not verified starts the shard over.

## Fix
For a promotion, a member that was verified before its restart counts as verified, until a primary has answered for a second without verifying it. That takes another member which is still verified:
when all have restarted, they may have been restored together.

## Cost
A member that comes back with another log while no primary is up and a replica runs on, and is then promoted, is taken to have the same log up to the fork.

## Test
`TestAPrimaryThatCrashesAndIsPromotedAgainLosesNothing`, which failed before, and `TestPromotingAReplicaThatHasNotFollowedSinceItsRestartStartsOver`.
