# V803: a busy large row starved new watches

## Found by
An independent tester (a model).

## How it showed
Over a round trip of 50 ms, a client watched a row of 70 kB that changed 30 times a second. Its next watch, of a small cached row, got nothing for as long as the writes lasted.

## Cause
A set read its changed watches before its new ones, and the large row filled every reply.

## Fix
After a turn in which the others filled the reply, new watches go first for one turn.
To put them first always would let a crowd of new watches hold up the round that renews the lease.

## Cost
While both kinds fill whole replies, each gets every other one. Sets whose replies have room are served as before.

## Test
`TestNewWatchesAndABusyLargeRowTakeTurns`. Before the fix, no new watch had an event in 20 replies.
