# A stopped cluster that came back admitted a primary behind its successor's back

## Found by
An independent tester (a model), by reading the fix of [O202](O202.md), and then on real processes.

## How it showed
1. Cluster X stops, with its etcd. Cluster Y takes the store, names A, and leaves its slot on A and B.
2. Y is cut off from B, and B is promoted.
3. X's machines start again, and reach only B. X admitted it, and Y went on serving A's rows.

## Cause
After a restart of etcd the record is doubted, and the home gets a new name. Every slot is then another home's, so the rule that a power cut needs no person ignored them all.
It took for granted that the slot was X's own from before. Here it was Y's, and that can be seen.

## Fix
A home keeps the names that it had before such restarts (`home.Renamed`). Any other slot is a stranger's, and a record that is not believed is then contested: it names a primary only once every member has answered, or on `freshet promoted`.
That was already the rule for a node without etcd that finds a cluster's slot. The record keeps that fact, since Patroni drops the slot from a server that it promotes.

## Cost
A node of 0.5 drops the list when it writes the home. If it is the first to start after a power cut that also took the primary for good, a newer keeper needs `freshet promoted`.

## Test
`TestARevivedClusterAdmitsAPromotionOnlyIfNoOtherHasHadTheStoreSince`, on real processes, and `TestAStrangersSlotCountsAgainstADoubtedRecordEvenOnceItIsGone` failed before.
