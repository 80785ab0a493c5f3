# UP1: a keeper without etcd served the old primary after a standby that only etcd knew of was promoted

Closed by the [interlock](../interlock.md): a server that keepers do not watch takes no write after its promotion. What follows is of the code before that.

## Found by
A review (a model).

## How it showed
Three nodes were cut off from each other, and one keeper also from etcd and the members. The other keeper saw an unlisted standby come and be promoted, recorded that, and was killed. The first regained all but etcd.
Strict reads then gave the old primary's row for about 4 s, until the third node had become a keeper: 2 of 2. With a pause in place of the cut, none did.

## Cause
Only a keeper's own node gave it etcd's census ([UH5](UH5.md)). The third node had the record, and kept it to itself.

## Fix
A node tells a keeper of each standby that etcd has as gone and the keeper knows nothing of, in the poll that already passes on the other keeper's census.

That alone failed on running processes when the standby had been recorded while it was connected: only the first keeper's node then wrote that it had left. Now any keeper's node does.

**Still open** if the witness died before the standby left. A node cannot pass such a standby on, since a keeper that has yet to see a new connection would take it for one that has ended.
It is also open while no node that the keeper hears has read the record. To refuse then would stop reads whenever etcd and one node are down.

## Cost
No format changes.

## Test
`TestAKeeperIsToldOfAStandbyThatOnlyEtcdMisses` and `TestAnyKeepersNodeRecordsThatAStrangerHasLeft` cover the two halves. The last step of the first is expected to fail.
