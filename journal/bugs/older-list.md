# older-list: A look-up missed its session's write (open)

## Found by
The simulator, in seed 21005153 of `TestRandomFaultsWithLookups/overload`, once in about 200,000 histories. That seed fails at e1e8f7cc too.

## How it shows
A session moves a row out of a look-up's key, just after another commit has moved a row into it. It then reads that key, and gets the absence from before both, under a token that covers them.
The node had been sent both commits. It asked for a fill, and answered 9 ms later without one.

## Cause
Not traced. It may be the node's or the checker's.

## What was tried
No fix.

## Test
That seed, in `TestSeedsOfOpenBugs`, is expected to fail.
