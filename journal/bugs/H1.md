# H1: a frozen node held a table lock and a slot

## Found by
An independent tester (a model).

## How it showed
31 s after a node was stopped in a fill of large rows, `ALTER TABLE` still timed out.

## Cause
`statement_timeout` does not interrupt a backend that is blocked in a write.

## Fix
In 8e69c2d. Sessions set `tcp_user_timeout` and idle timeouts. See [caveats](../caveats.md).

## Cost
An unused fill connection sends a beat.

## Test
`TestANodeThatFreezesInAFillKeepsNoLock` and `TestAFrozenTierKeepsNoSlotThatWasWaitingForATransaction`. A script on real processes showed the bug at c2c423e, and holds now.
