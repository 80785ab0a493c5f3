# C205: A session missed its own write on the query's path

## Found by
An independent tester (a model).

## How it showed
At a share of 0.5, all 19 users whose query read a late replica got the row from before their write.

## Cause
`NeedsPrimary` ignored a writer's parts, since nothing on that path ever took them out of the token.

## Fix
A part needs the primary until it is `MaxLag` old, by the first answer of that primary which had its position. Beside the query, the nodes are asked which parts they would drop, and those leave the token. No query waits for that.

## Cost
While a token has a part of the store, each query costs a read from Freshet as well, even at a share of 0, unless `Options.Primaries` is empty.

## Test
`TestSessionsKeepTheirPromisesThroughARandomRamp`.
