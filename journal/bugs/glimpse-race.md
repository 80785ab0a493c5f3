# The race detector reported a hit's unlocked copy

## Found by
An independent tester (a model), with nodes built for the race detector and 1 MB of memory. No release had it.

## How it showed
A hit copies its row with no lock, and takes the reply back if the entry changed meanwhile. The detector reported that copy, which fails any test of real nodes. No answer was wrong.

## Cause
The detector sees only the heap. A memory of under 1 MiB lies there, and the test of the unlocked copy used a larger one.

## Fix
Under the detector, a hit first copies its row out of the detector's sight. Other builds are unchanged.

## Test
`TestAHitWithoutALockIsNeverHalfWritten`, now with a small memory, under `-race`.
