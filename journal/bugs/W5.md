# W5: An old oversized fill failed a later strict read

## Found by
An independent tester (a model).

## How it showed
The read got an error that is not retryable, though the row had shrunk.

## Cause
"Too large" was given to every read that waited for the key, however old the fill.

## Fix
That answer must be as fresh as a row would have to be.

## Cost
None known.

## Test
`TestAnOversizedFillFailsOnlyTheReadsThatItIsFreshEnoughFor`. It passes, and was not run again without the fix.
