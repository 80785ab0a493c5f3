# lone-scout: A shard with no replica got no scout for late decoding

## Found by
An independent tester (a model), by reading. A test on real processes confirmed it.

## How it showed
With its WAL sender stopped, a lone primary's unchanged keys were no hits from 1.3 s on, until the stream was replaced at 10 s. The manual makes no exception for such a shard.

## Cause
The scout for late decoding reads only a replica, since a primary flushes a change of the catalog before a probe can see it.

## Fix
The scout that reads a new primary before its replicas follow already deals with that: it stops at any change of a catalog. It now also starts when decoding is late and no other member is in service.

## Cost
One more WAL sender on that primary, while decoding is late.

## Test
The `solo` variant of `TestUnchangedKeysStayInMemoryWhileNothingIsDecoded` fails without the fix. `TestRandomFaultsWhileScouting` has such shards.
