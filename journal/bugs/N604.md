# N604: A fallback with no session read a late replica

## Found by
An independent tester (a model).

## How it showed
At a share of 1, Freshet served a write that was 2.5 s old. Its node was killed, and the fallback gave the older row, from a replica that was 5 s late.

## Cause
`NeedsPrimary` was true only in a session's fallback.

## Fix
It is true in every one.

## Cost
Those queries go to the primary, within `Options.Fallbacks`.

## Test
`TestAFallbackWithNoSessionNeedsThePrimary`.
