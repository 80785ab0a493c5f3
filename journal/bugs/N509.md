# N509: A pool that reached two primaries hid a lost write

## Found by
An independent tester (a model).

## How it showed
After an asynchronous failover the old primary ran on, and one pool had connections to both. Under `rollout`, 26 of about 2,500 writers then read the older row with no error.

## Cause
The query ran on one server, and the other vouched for the write. The nodes refused the shard, which a query must outlive.

## Fix
`GetOn` and `ListOn` [lend the query its connection](../lent-connections.md), and ask that very connection which log it has. The rest of this entry is about `Get` and `List`.

While a keeper hears two members in service answer as primaries, nodes say so to their Go clients, in a frame of its own. Neither primary then vouches for a query, whose answer stands only if a node has the same one.
That holds in a new process, for readers too, and while nodes serve beside an old primary that they ignore.

A first fix went by a process's memory: once a former run answers again, its shard's primary is not believed for 10 s. In four runs of the tester's script 0, 6, 0 and 11 reads were still wrong. It stays, for what no node hears.

To go by the nodes' refusals would miss an old primary that has no commit of its own. To go by a difference from their row would refuse busy rows, and at a share of 0 every wrong decoding.

## The limit of `Get` and `List`
Nothing is heard if no node runs, the old primary is unlisted, marked out or out of the keepers' reach, or the second one began to answer in the last few tenths of a second. Two histories then give the same inputs:

1. The session's write is on the only primary, which vouches for it. Another user has since changed the row back, and the query shows that.
2. The session's write is on one of two primaries, which vouches for it. The query ran on the other, which never had the write.

To refuse both would leave no way back to SQL without nodes.

## Cost
While a shard has two primaries, each query of a session there also takes a strict read, and is refused if they differ.

## Test
`TestNoPrimaryVouchesForAQueryWhileTheNodesHearTwo`, whose six reads all gave an older row without the fix, and `TestAPoolThatHasLedToTwoPrimariesVouchesForNothing`.
`TestADeposedPrimaryDoesNotVouchBeforeItsSuccessorIsHeard` shows the limit of `Get`.
For `GetOn`: `TestWithNoNodeALentQueryTellsADeposedPrimaryFromItsSuccessor`, `TestNodesKeepALentQueryOffADeposedPrimaryThatNoTokenNames` and `TestASuccessorsReplicaDoesNotPassForTheDeposedPrimarys`.
