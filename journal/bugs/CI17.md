# CI17: a new keeper made a stranger of a connection that the last one saw a replica leave

## Found by
The simulator: `TestRandomFaultsWhileTablesAreDropped` with seed 760003720, at f828544. f17c7ed fails in the same way.

## How it showed
A listed replica was taken for an unlisted standby that had left, and the shard never recovered. On real servers, a keeper was restarted under load, and 0.2 to 0.7 s later the replica lost its link,
whose other end lingered on the primary for 3 s. Reads were then refused until `freshet promoted` in 5 of 21 tries, although the replica had its member's name and slot.

## Cause
When a member stops showing a receiver, its connection goes to the roll's `Left`, and may end. If it confirms more log after that, it is another server's, and is taken off that list.
The keeper that ends the tie forgets what the connection had confirmed until then. One that only inherited the list, in its first second, did not. It took the member's earlier confirmations
for a sign of life, enrolled the connection as a stranger's, and told the other keeper when that ended.

The connection had been tied, so this is none of [TV1](TV1.md), [TD7](TD7.md) and [UG3](UG3.md).

## Fix
A keeper that inherits a new entry of `Left` watches that connection afresh, as if it had ended the tie itself. A connection that the operator's word covers was already treated so.
The same 21 tries then gave no refusal.

## Cost
If the connection is alive after all, the new keeper enrols it about two seconds after it was told, as the keeper that ended the tie does.

## Test
`TestAConnectionThatAnotherKeeperSawLeftIsJudgedByWhatItConfirmsAfterwards` failed before, and also holds that a live connection is still missed. `TestAReplicaMayLeaveJustAfterANewKeeperHasLostThePrimary` plays the seed.
A scripted scenario for the simulator did not fail without the fix in 200 seeds, and was dropped: the model has no lingering connections, so only a primary's stale answer can show one.
