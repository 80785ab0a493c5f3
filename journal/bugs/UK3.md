# UK3: `doctor` passed a server that had room for only one of its shards

## Found by
An independent tester (a model).

## How it showed
Four shards were databases of one server with 10 senders to spare. `doctor` found nothing. The nodes took every sender, and a restarted synchronous replica was locked out for 35 to 45 s: 3 of 3.

## Cause
`doctor` and the manual gave one shard's need for senders and slots, though both belong to the whole server.

## Fix
`doctor` multiplies the need by the shards that it finds on the server, and the manual says so. Nodes still do not ration senders on a server that has too few.

## Cost
None.

## Test
`TestShardsOnOneServerEachNeedTheirRoom` fails without the fix.
