# N59: a row that took over 1 s to arrive could never be read

## Found by
An independent tester (a model).

## How it showed
The client closed 14 connections in the middle of a row of 3.5 MB.

## Cause
Only a whole frame counted as a sign of life. And a key was noted as big only if a read still waited for its row.

## Fix
Any byte counts, and the key is noted in either case.

## Cost
None.

## Test
`TestARowThatTakesSecondsToArriveIsRead` and `TestABigRowMovesToTheSecondConnectionThoughItsReadsEndFirst`, which both failed before.
