# R7: reads stop after Patroni's promotion in strict mode

## Found by
An independent tester (a model).

## How it showed
Under `acks: quorum`, hits went on through the primary's death, and then every read failed for 8 to 9 s after the promotion.

## Cause
Patroni sets `synchronous_standby_names = '*'` until it has chosen a replica. Any server could then acknowledge a commit, so the shard is treated as
`acks: primary`, and the dead old primary must answer.

## Fix
Open. Reading Patroni's leader key closed it only for those who set an option, and [was taken out](../removed.md).

## Test
`TestUnchangedKeysStayHitsUntilAReplicaFollowsTheNewPrimary`, in the simulator, is expected to fail.
