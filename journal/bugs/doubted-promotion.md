# doubted-promotion: A false `LOST` after a promotion and a restart that one keeper missed

## Found by
The simulator: seed 710005306 of `TestRandomFaultsWhileThePrimaryIsAlone`, at 2895406.

## How it showed
A replica was promoted, and then crashed and recovered, out of one keeper's reach. A session that had read from the second run got `LOST`, although no log was discarded.

## Cause
That keeper could not verify the promotion, and started the shard over by calling the run lost. Nodes took that for a restore, which had cut the earlier run of the same timeline short.
The session's token was in that earlier run's name, since its node had not yet heard of the restart.

## Fix
An incarnation says whether it is only `Doubted`. Entries are dropped as before, but no earlier run counts as cut short until a keeper or the node sees log missing.

## Cost
None. A restore that nothing shows is no longer reported merely because such a doubt came with it: see [K4](K4.md).

## Test
`TestADoubtAboutAPromotionIsNoLossAtALaterRestart`, which fails without the fix, and `TestAnUnverifiedPromotionIsADoubtUntilLogIsSeenToBeLost`.
