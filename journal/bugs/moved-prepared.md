# moved-prepared: A session missed its prepared write, which committed where a lone address had moved

## Found by
The simulator: seed 910000238 of `TestRandomPromotionsBehindOneAddress` with `-tickets only`, at d043d1c0. Release 0.5 has no tickets.

## How it showed
1. A transaction takes a ticket on A, the server behind a lone `url`, and is prepared.
2. B is promoted, and the address moves to it. A lives on, with the keepers' connections.
3. The coordinator runs `COMMIT PREPARED` on B, which needs no admission.
4. The session reads before the keepers' next dial, which comes within 0.4 s. A shows the transaction as running, and gives a proof. The read gets the row from before the write.

## Cause
A token from B names a run that the node does not know, so its read waits for a new connection. The ticket names A, so any proof newer than the read answered it.

## Fix
Behind a lone `url`, a ticket whose transaction is not seen to have ended waits for a new connection too, as a strict read does.

## Cost
A read with the ticket of an open transaction costs a login, which waiting reads share. So does one whose feed is late. The node first waits for the feed, and in the simulator 400 reads just after their commits asked for 11 logins.
To ask for the login only while the primary has prepared transactions would be cheaper, but keepers learn that only through the interlock.

## Test
`TestAPreparedTicketIsMetOnceItCommitsWhereALoneAddressHasMoved` failed without the fix in 36 of 40 seeds, and on real servers, with the interlock on, in 5 of 5 runs.
`TestACommittedTicketSeldomTakesANewConnectionToALonePrimary` fails, with 393 logins, if the node does not wait for the feed first.
