# TD4: A primary that was marked out on purpose stopped the shard at a keeper's next start

## Found by
An independent tester (a model), attacking the fix of [K1](K1.md).

## How it showed
All reads were refused after a restart of the node, and still 15 s after the stray server was stopped.

## Cause
Only the keeper that saw the mark knew that the promotion came before it, and the fix of K1 had removed the time-out.

## Fix
Nodes pass that on to new keepers. If none knows, 10 s of silence end the refusal, unless the member was seen to be promoted or to commit since its mark. The refusal names the remedy for a mistake first.

## Cost
If a node without etcd restarts while the stray still runs, reads are refused until it is stopped or `freshet promoted` is run.

## Test
`TestANewKeeperBelievesTheMarkOfAPrimaryOnceToldOrOnceThatHasStopped`, whose last step failed before.
