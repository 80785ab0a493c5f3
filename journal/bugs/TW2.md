# TW2: a replica with old timeline to replay passed for an unlisted standby

## Found by
An independent tester (a model).

## How it showed
After an ordinary failover, a listed replica with its own name and slot needed over a second to replay the old timeline. The healthy shard then refused all reads until `freshet promoted`.

## Cause
A WAL sender lets go of its slot at the end of the old timeline, and takes it again when the replica asks for the next. The census wanted a connection to have its member's slot, and took the same
connection for another once it had.

## Fix
The one rule of [TL1](TL1.md) had already ended both: a member's name needs no slot, and a connection stays the same whatever its slot. The tester's three histories (backlog, delayed replay, and a replica
that is ahead) were each served in 1 run of 1 at 747cd1d.

## Cost
None.

## Test
`TestAReplicaWithOldTimelineToReplayIsNoStranger` fails at the parent of 6b482dc.
