# TI4: A pipeline of failing MGETs held up the whole node

## Found by
An independent tester (a model).

## How it showed
One client pipelined 1,000 `MGET`s of 20 MB each. Another's hit waited about 2 s, and was then refused, since the node had lost its proofs.

## Cause
A turn ended only on misses or on output. A command that copies 16 MiB and then fails leaves neither, so one turn on the node's own loop ran hundreds.

## Fix
A turn also ends once the rows that it has looked up, with 64 bytes for each key, come to 1 MiB. That covers `EXISTS`, and any command whose last key fails.

## Cost
Such pipelines take more turns. One command is still run whole.

## Test
`TestCommandsThatLeaveLittleOutputStillEndTheTurn`.
