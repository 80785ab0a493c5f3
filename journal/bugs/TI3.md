# TI3: One Redis client's flood of misses failed the other clients of its node

## Found by
An independent tester (a model).

## How it showed
On four nodes, beside one connection's `MGET`s of absent keys at six times the origin limit, 32 to 58 of a modest client's 80 `MGET`s failed on the same node. On another node at most 1 did.

## Cause
A node forwards all its clients' keys to a holder over one connection. The holder's gate and the guard's fairness took them all for one greedy client.

## Fix
A forwarded get carries the number of the client's connection, and how many of its reads wait. The holder counts the read as that client's.

## Cost
Six more bytes in a forwarded get, under mode bit 0x20. Forwarded reads still share one connection's turns, and its share of the holder's pools.

## Test
`TestAHolderTellsAForwardersClientsApart`.
