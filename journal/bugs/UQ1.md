# UQ1: a slow member that was marked out had reads refused

## Found by
An independent tester (a model), who was asked to break the fix of [UK8](UK8.md).

## How it showed
The member's replies took 250 ms, and 30 of 144 misses, session reads and strict reads were refused.

## Cause
UK8's fix had proofs wait up to a second for such a member, and so without a break. A waiting read then needed up to two of its round trips.

## Fix
The wait is 300 ms again. [UQ2](UQ2.md) covers the slow probe that finds a promotion. At 140, 220 and 250 ms, none of 858 reads was refused.

## Cost
As before UK8, those reads wait for a marked member that answers within about 150 ms.

## Test
`TestASlowMarkedMemberHoldsProofsNoLongerThanAPromptOne` failed before. It replaces a test that demanded the longer wait.
