# Y405: A query's position left the token while no replica had it

## Found by
An independent tester (a model).

## How it showed
A replica was stalled for 13 s and then promoted, and the session got the older row with no error.

## Cause
The position was dropped once it was `MaxLag` old.

## Fix
It goes once the nodes drop a position at least as high. A process asks them at most once a second for each shard.

## Cost
Tokens stay longer while nodes refuse.

## Test
`TestAgeAloneTakesNoWitnessOutOfAToken`.
