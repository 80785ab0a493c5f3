# W603: Copied roles make another store's tokens `LOST` (open)

## Found by
An independent tester (a model), on real processes. [H510](H510.md)'s fix caused it.

## How it shows
A second store's server gets its roles by `pg_dumpall`, and its database has the first one's name. Its nodes give all the first store's tokens `LOST`.

With no etcd, so does a restarted node for a write that was moved from a shard, if that was removed, made anew on the same server and added again (W604).

## Cause
The comment of the nodes' role lists the other badge. A restore of the first store to a new server leaves the same, and there the writes are gone.

## What was tried
No change. To go by the comment only on the server that wrote it would leave that loss silent. The operator can remove the line.

## Test
`TestAStoreWhoseRolesWereCopiedIsAnotherStore` is expected to fail until the comment is removed, and must pass then.
