# CI13: a second process took the name of a node that was slow to object

## Found by
CI.

## How it showed
`TestSecondProcessWithOneNameIsRefused` failed on a crowded machine, and again in 1 of 192 runs that shared one core. With real processes, a node was stopped for a second while another
started with its name at other addresses. The newcomer joined, and the running node exited.

## Cause
The newcomer gave the holder of the liveness key 300 ms to object, though the holder's lease showed that it might be alive. The rule dates from the first version of membership.

## Fix
The holder may object for as long as its lease lasts. A newcomer that advertises the holder's own peer address still waits only 300 ms: that is what a restart looks like, and the other nodes
can reach only one of the two. If both run, one of them exits, as before.

## Cost
A node that is killed, and comes back at once under another peer address, waits for its old lease: 2 s with etcd's defaults.

## Test
`TestSecondProcessWithOneNameIsRefused` now holds the objection back for 0, 0.9 and 3 s, and the last two failed before. Its second process has its own peer address, and its first a lease that no stall ends.
It compares the view's nodes and settings, because a stall sets `Adrift` and so makes a new view. `TestNodeThatCrashedMayReturnAtAnotherAddress` shows that the wait ends.
With real processes, the newcomer now exits and the running node stays.
