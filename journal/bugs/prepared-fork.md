# prepared-fork: a prepared commit on a promotion that was passed over was missing from reads

## Found by
The simulator: seeds 111, 272 and 401 of `TestAPreparedCommitOutlastsATwinThatIsNamedFirst` at def741c.

## How it showed
With etcd down, a lagging replica B was promoted and committed a prepared transaction, which needs no admission. It then restarted as a standby.
The old primary promoted itself again and was named. Strict reads lacked B's commit.

## Cause
Proofs wait for a member that may have made such a commit. That rule skipped a member whose history the record had passed over.
It also took a member for the primary's replica if both logs ended at the same byte, as those of idle twins do.

## Fix
Only a mark excuses such a member. While the primary has an inherited prepared transaction, a member that follows nobody is not verified by its position.

## Cost
Reads are refused until that transaction ends, or the member is a replica or marked out.

## Test
`TestAPreparedCommitOutlastsAPromotionThatForksLaterAndIsNamedFirst` failed before.
