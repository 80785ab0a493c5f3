# TKW1: One failover was reported twice to a session with a ticket

A session that has written and then read a key holds a ticket and a reader's position. After a failover that lost the write, a node could call the position lost at once,
while the ticket's verdict still awaited the new primary's notes. The read got `LOST` for the position, and the next one got it again for the ticket.

`TestWriteThatAFailoverLostIsReportedOnce` showed it in one run of four, on a crowded machine, once the Go client took tickets.

**Fix.** A read reports no loss while a ticket that bears on it is in doubt. It waits for that verdict, and then reports both.
To count the doubt as a loss would have been wrong, since the ticket may be of a later run than the node has heard of.

**Test.** `TestALostPositionIsNotReportedBeforeTheVerdictOnATicketBesideIt` in internal/cache.
