# torn-seed: A snapshot was torn by a migration just after a shard's last replica was unlisted

## Found by
The simulator, in a sweep of new seeds. It has not been tried on real processes.

## How it showed
A snapshot of four rows had two from after a rewrite of their table, and one from before it. The judge was right.

## Cause
Keepers take up a new list of members one after the other. For that time they followed different rules:

1. `members` shrinks to the primary alone. The first keeper restarts with that list, and the second still has the replicas.
2. DDL changes every row. The primary flushes it, and is slow to show it. The replicas replay it and show it.
3. The first keeper passes the commit's position under the old catalog, as it may on a lone primary. The feed names no key, so the old rows seem true there.
4. The second keeper fills other keys from the replicas. These have the new rows, at that same position.
5. The nodes take such a fill once a proof has followed it (`Rechecked`, in `fresh.satisfySpan`). That rule assumes that the fill came from the primary, whose next probe would then show the DDL.

## Fix
None: this is open. Do not run a migration that changes cached values while a shard's `members` goes from several to one.

A keeper of one member could look at the primary's locks, as `stream.validate` does with replicas, for as long as a former list with replicas is in use. That is not built.
Two things were not examined: the opposite change, from one member to two, and whether the same history can take a session's reads back.

## Cost
None.

## Test
No directed test yet. This seed fails:

`go test ./internal/lab/sim -run 'TestOverlaysAmongRandomFaults/random$' -first 911001798 -seeds 1`

That test ignores `-seed`. Overlays play no part in the cause.
