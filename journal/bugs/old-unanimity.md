# old-unanimity: A recorded token got `LOST` from a twin that nothing had named

## Found by
The simulator, in seed 10613 of `TestRandomFaultsFindTheFlawCatchUpWithoutARack`.

## How it showed
A keeper was cut off from etcd and from the new primary, and saw the old one promote itself at the same position. Its node told a waiting read that its write was lost.

## Cause
A loss counts once every member has answered since the read came. They had, but before the twin appeared, and the node kept that instant for the twin's run.

## Fix
A new run clears it.

## Cost
Such a read waits for one more round of probes, or for a proof.

## Test
`TestWhatTheMembersAgreedOnBeforeANewRunConfirmsNoLoss` fails without the fix, as did that seed.
