# older-list: A replica's slot vouched for writers that only its promotion had ended

## Found by
The simulator, in seed 21005153 of `TestRandomFaultsWithLookups/overload`, once in about 200,000 histories. That seed fails at e1e8f7cc too.
An independent tester (a model) then showed it on real servers, 3 times of 3 at e1e8f7cc. With the fix, the answer was right 4 times of 4.

## How it showed
A look-up gave a session an absence from before a commit that the session's own write had followed.

## Cause
A transaction was open from before its table was published, so the stream lacked its changes. A new slot waits for all open writers, and so ends the keeper's doubt about those.
This slot was on a replica that had just been promoted on the side, which ended the writer there and not on the primary. Edits of a sole row, and the checker, were wrong guesses.

## Fix
A slot on any member but the primary ends that doubt only once the same run of that member has answered a later probe, on the shard's history.

To let no replica's slot end it also mended the seed, but could have kept a table in doubt for longer.

## Cost
Such a doubt lasts one probe more. It was not timed.

## Test
`TestASlotOnAReplicaThatIsPromotedOnTheSideDoesNotEndOldWriters` is the seed's history. Without the fix it gave stale reads in 30 seeds of 30, and with it in none of 200.
`TestAReplicasSlotEndsOldWritersOnlyOnceThatRunHasAnsweredAgain` has a case for the member, the run, the later probe and the history. Each fails with its condition taken out.
`TestThePrimarysSlotEndsOldWritersAtOnce` fails if the primary must answer again too.
