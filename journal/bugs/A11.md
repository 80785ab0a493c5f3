# A11: `bypass on` reported success while every read failed

## Found by
An independent tester (a model).

## How it showed
On a shard with no proof, bypass cannot help. `doctor` also passed a server that goes unverified.

## Cause
The command only stored the setting.

## Fix
In 8e69c2d. It fails with the reason, and `doctor` warns.

## Cost
None.

## Test
`TestBypassSaysSoIfTheOriginCannotAnswerEither` and `TestAServerOffThisMachineMustBeVerified`. The fix and the test came together in 8e69c2d, and the test was not seen to fail apart from it.
