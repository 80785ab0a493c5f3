# late-first-fill: A lone node's first miss timed out

## Found by
A rerun of an earlier tester's script, on real processes.

## How it showed
A node without etcd was ready, and its first read of a shard with one `url` got "the origin did not answer in time".

## Cause
Since [D204](D204.md), a new guard behind one address waits 0.6 s longer, for a keeper on a former server. That is past a read's 1 s.

## Fix
A node without etcd has no other keeper, and does not wait for one.
The first attempt read the endpoints of a missing `etcd` section, and crashed such a node. CI found that.

## Cost
None. A new cluster's first misses still wait.

## Test
`TestASoleKeeperOfOneAddressFillsWithinAReadsWait`, whose other case has the wait without the fix.
