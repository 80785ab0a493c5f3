# N28: After a restore, tokens dropped writes that no replica had

## Found by
An independent tester (a model).

## How it showed
The replica that was ahead was promoted, and a session got the older row with no `LOST`.

## Cause
`Durable` took that replica's higher position, which is of the discarded log, to cover the new writes.

## Fix
Without a quorum nothing new is durable while a member in service is not verified. See [N27](N27.md).

## Cost
Tokens stay longer while such a member is in service.

## Test
`TestAnAstrayReplicaHoldsNoNewWrite`. It fails when `Durable` does not ask whether a member is verified.
