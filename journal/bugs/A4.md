# A4: nodes that were replaced under new names ignored their file

## Found by
An independent tester (a model).

## How it showed
After a rollout as by a Kubernetes Deployment, the old `origin_limit` stayed, and `status` and `doctor` were silent.

## Cause
Only a name that the cluster knew could publish a file.

## Fix
A new file is published once every node has it: see [rollouts](../rollouts.md). [TC2](TC2.md) and [TC8](TC8.md) were faults of the first version of that rule.

## Cost
A rollback that [could do harm](TF4.md) needs `freshet reload --publish`. So does a rollout that unlists a member after the settings were last changed by an edit in place, since its file may never have had that edit.

## Test
`TestARolloutUnderNewNamesEndsWithItsFileAndSoDoesARollback` failed when nodes did not offer their files again. `TestARolloutUnderNewNamesChangesTheLimitAndTheColumns` uses real processes.
