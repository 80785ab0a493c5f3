# new-keeper-doubt: Without a superuser's set-up, each new keeper went without the quorum until the next checkpoint

## Found by
An independent tester (a model), as a cost of the fix of [set-back-reload](set-back-reload.md).

## How it showed
A primary had been reloaded once, as Patroni's always has. A keeper that started long afterwards doubted the quorum while the other believed it.
After a rolling restart both did, for up to `checkpoint_timeout`, and the primary's death would then have stopped all reads. Release 0.5 needed only one commit.

## Cause
A session must itself watch the checkpointer take two steps, since a checkpoint's date orders nothing.

## Fix
A prober that has the evidence keeps raising the value of an advisory lock. A new session that sees it rise by three takes the evidence over: `probe/pulse.go` has the steps. That needs no commit, and works under set-up format 5.

| Not taken | Why |
| --- | --- |
| The checkpoint's date, and a checkpointer that shows as idle | A stopped one shows so too, so this only narrows the bug. |
| A sequence with the name of the proved reload | Nodes write nothing. |
| A lock with that name | A session that lived through a reload has another name for it than a new one. |

## Cost
One more statement in a primary's probe every 0.15 s, and a look at `pg_locks` every 0.3 s during a doubt. If no keeper outlives the other's start by about a second, both still need a checkpoint.

## Test
`TestANewProberTakesTheEvidenceThatCommitsWaitFromAnother` fails without it. `TestNoEvidenceIsPassedOnAcrossAReload` fails if one beat is enough.
