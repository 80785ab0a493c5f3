# AU2: quick changes of members used more than 10 WAL senders

## Found by
The audit.

## How it showed
In the trial `members`, a replica that was removed and added twice ran 11 WAL senders for the tier.

## Cause
A node keeps a notice on a removed server for 4 s, over a replication connection. Each removal opened another, and they outlived the server's return, when the keepers had opened probes, streams and scouts again.

## Fix
A node ends its notice on a server that is listed again, since the keepers' probes then carry one. So it has at most one on a server, and none on a member.

## Cost
None.

## Test
`TestAMemberThatIsRemovedAgainAndAgainKeepsItsWALSenders` failed before, with 12 senders.
