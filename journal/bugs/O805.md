# O805: An added shard's set-up silently switched tickets off

## Found by
An independent tester (a model), on real processes.

## How it showed
`freshet setup` ran where the nodes' password was not at hand. After a move to the new shard, each write with `freshet.ticket` failed there with 55000. No step had said anything.

## Cause
The command asks the other shards how they are switched. A failed login, or an answer later than 1 s, counted as "unknown", and an added shard then guessed "off".

## Fix
Neither guess is safe, since "on" can hand a ticket to a client of release 0.5. So an added shard's first set-up fails if no shard told its switch and some did not answer. The operator can give the answer as `freshet.tickets`. The command now waits 10 s for such a shard.

To fail in the command itself was rejected: it cannot know whether this is the shard's first set-up, and later ones need no answer.

## Cost
That one set-up needs the other shards, or a setting. `freshet setup` for an added shard takes 10 s, in place of 1 s, while a member is silent.

## Test
`TestAnAddedShardDoesNotGuessWhetherToGiveTickets`, and the end of `TestAnAddedShardIsToldOfTicketsOnlyIfNoOtherHasThemOff`.
