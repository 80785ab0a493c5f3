# reload-doubt: Without a superuser's set-up, any reload of PostgreSQL suspends the quorum (open)

## Found by
A developer (a model), as a cost of the fix of [K8](K8.md).

## How it showed
After a reload that changes nothing, reads need the primary until a checkpoint and a later commit. If the primary dies meanwhile, they are refused until the promotion.

## Cause
A probe cannot tell that reload from two that emptied `synchronous_standby_names` and set it again. Commits wait only once the checkpointer has taken the second, and only a superuser can see that at once.

## What was tried
No new change. K8 lists the evidence that was tried. A commit that waits is not enough, since the checkpointer may have yet to reload. Nodes could run `CHECKPOINT`, but that needs another right and burdens the primary.

## Test
`TestWithoutASuperusersSetUpAReloadThatChangesNothingKeepsTheQuorum` is expected to fail.

## The open cases, as users meet them
If the set-up was not a superuser's, each reload of a quorum's primary makes reads need that primary until a keeper has seen a checkpoint and a later commit. So does a restart of both keepers at once. Run `CHECKPOINT` twice.
