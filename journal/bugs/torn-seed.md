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

The opposite change, from one member to several, was not examined at first. The simulator then showed that it took sessions back.

## Fix
A keeper of one member looks at the primary's locks, as it would with replicas, until no removed replica can have shown a commit that the primary hides.
In the opposite change, no replica is read until 2 s after the last keeper of one member has gone. See [the rule](../hidden-ddl.md).

## Cost
See there.

## Test
`TestHistoriesOfALonePrimary`, and the flaws `former-replicas` and `former-lone`. The first find was seed 911001798 of `TestOverlaysAmongRandomFaults/random`.
