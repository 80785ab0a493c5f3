# W407: over a Unix socket, a look-up's misses were refused at half the limit

## Found by
An independent tester (a model), on a busy machine.

## How it showed
A look-up on 24 partitions had over half of its misses refused. By TCP, all were served.

## Cause
[TX3](TX3.md)'s cursors keep no plan, and each key of a look-up took two transactions and a round trip.

## Fix
The cursors are gone. They had caused two bugs to cure a hang.

## Cost
TX3 needed another fix.

## Test
The tester's script. The project has no test of this rate, but the fills' tests now also run over a Unix socket.
