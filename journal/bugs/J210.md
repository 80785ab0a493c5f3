# J210: A roll failed stock clients' reads

## Found by
An independent tester (a model).

## How it showed
With its defaults, go-redis failed about one read in 100 at a stopped node's address.

## Cause
It fetches a new map only after a `MOVED`, and a stopping node sent those for 0.25 s.

## Fix
A node that has stock clients ends their connections as before, but goes on listening for 8 s, and redirects whoever comes back.
To keep the old connections open was rejected: a client that is not in cluster mode would get `MOVED` for all that time, where a new connection through a Service leads it to another node.

No length helps a client that sends the node nothing meanwhile, and refreshes its map only when it is used. The manual has the settings for that.

## Cost
Such a node takes 8 s longer to stop.

## Test
`TestANodeThatHasLeftStillAnswersAStockClientWithAnOldMap`.

## Still open
The idle client. It sends no node anything before it dials the address at which none is left, so no node can redirect it. `TestAClientThatIsIdleWhileANodeStopsFailsNoRead`, in `test/clients`, is expected to fail with go-redis's defaults. One client failed a read in 2 of 9 runs, and one of 40 clients in 12 of 12.

The tester's script, in which each client reads twice a second, fails now and then for that reason. In two rolls with 40 such clients, 7 reads found a stopped node's port closed, and one of them failed.
Each of those clients had last sent that node a read 9.3 to 19.6 s before, which had been answered.
