# N22: When Patroni went back to the old leader, its writes read stale

## Found by
An independent tester (a model).

## How it showed
Under `acks: primary`, the promoted replica still ran as a primary. Plain and strict reads missed the old leader's writes, and their tokens got `LOST`.

## Cause
Only primaries of the highest timeline counted.

## Fix
There is no proof, and no unanimity for a `LOST`, while a member in service is the primary of another history and shows a commit past the fork. One whose commits wait for standbys that it lacks is excused until it commits again.
The first attempt refused as soon as a second primary could acknowledge. That is needless while it is idle, since every proof waits for its answer. `freshet promoted` does not end the refusal, because Patroni announces the promotion and not its undoing.

## Cost
After an asynchronous failover, an old primary that lives and has committed stops reads until it is a replica or marked out.

## Test
`TestASecondPrimaryThatCommitsStopsProofsWhateverItsTimeline` and `TestADeposedPrimaryThatLacksItsStandbysStopsProofsOnlyIfItCommits`, which fail with the flaw `rival`.
