# TQ7: A record that only counts standbys stopped a shard with a member down

## Found by
An independent tester (a model), who was asked to break the roll of [TL1](TL1.md).

## How it showed
After an upgrade from a09c7d4, reads were refused for a standby that was still connected.

## Cause
That of [TQ2](TQ2.md): the absent member took the standby's connection.

## Fix
That of TQ2. Also, nothing is guessed for such a member while a counted standby has no connection.

## Cost
None.

## Test
`TestACountedStandbyIsFoundWhileAMemberIsDown` failed before.
