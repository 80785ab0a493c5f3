# TP1: an open part made a session's reads of all keys wait for a lagging shard

## Found by
An independent tester (a model), who was asked to break the fix of [TE4](TE4.md).

## How it showed
With the streams 1.5 s late, sessions whose token named one key had 2 to 3% of their reads of other keys refused. No release had it.

## Cause
The open part named no key, so once lowered it asked for that position for every key.

## Fix
Each key has an open part of its own. The first read of any key on the shard still lowers them all, or they would never leave the token.

## Cost
Such a token is twice as long. With keys that take over 250 bytes, about five, the open part still covers the shard.

## Test
`TestAnOpenTokenHoldsUpOnlyItsFirstReadAndItsOwnKeys`, which failed before.
