# Y502: A failed question about the quorum refused queries for 2 s

## Found by
An independent tester (a model).

## How it showed
After a restart of 0.15 s with no node, `rollout` repeated the old error.

## Cause
The answer to whether a shard has a quorum is kept for 2 s, and so was a failure. Since [N508](N508.md) each query needs it.

## Fix
After a failure the primary is asked again.

## Cost
None.

## Test
`TestAFailedQuestionAboutTheQuorumIsAskedAgain`.
