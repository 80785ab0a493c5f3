# R7: reads stop after Patroni's promotion in strict mode

## Found by
An independent tester (a model).

## How it showed
Under `acks: quorum`, hits went on through the primary's death, and then every read failed for 8 to 9 s after the promotion.

## Cause
Patroni sets `synchronous_standby_names = '*'` until it has chosen a replica. Any server could then acknowledge a commit, so the shard is treated as
`acks: primary`, and the dead old primary must answer.

## Fix
While the new primary's list is just `*` and no stranger is connected, proofs need every member but the old primary, if that has been silent since the promotion and waited only for members when last seen (`Ledger.excused`).
The new primary has each of its own writes, and the old one can take a write only with a replica that would show it.

Reading Patroni's leader key was tried first. It closed this only for those who set an option, and [was taken out](../removed.md).

## Cost
None. A keeper that starts in those seconds never saw the old primary, and still waits for the list.

## Test
`TestUnchangedKeysStayHitsUntilAReplicaFollowsTheNewPrimary`, in the simulator, failed before. `TestANewPrimaryThatTakesAnyStandbyDoesWithoutTheOldOne` holds the limits of the rule.
