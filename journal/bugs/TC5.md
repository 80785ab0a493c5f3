# TC5: a take with an abandoned release's receipt was served

## Found by
An independent tester (a model).

## How it showed
A move was abandoned, the bucket was written to and released again, and the take was given the first receipt. The old copy was served under a green status.

## Cause
A take's claim got the shard's next epoch, which other moves had raised above the later release.

## Fix
The claim gets its release's epoch plus one. The take still passes, since shards cannot see each other, but the later release outranks it and the bucket is refused. Step 6 now says to look at the status first.

## Cost
None.

## Test
`TestATakeOfAReplacedReceiptDoesNotOutrankTheLaterRelease`. Without the fix the claim had epoch 6, against the release's 5.
