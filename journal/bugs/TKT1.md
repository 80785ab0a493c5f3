# TKT1: A set-up waited for the tickets of other tables

A release must wait for every transaction that holds a ticket. That wait was put into `freshet.writers`, which the set-up and migrations also use before they lock a table.
So one open transaction with a ticket, on any table, held up a set-up that added a table, which failed after a minute. If that transaction went on to wait for the set-up's locks, PostgreSQL could not see the cycle.

An independent tester (a model) found it by reading the function's callers.

**Fix.** Only `freshet.drain` waits for tickets.

**Test.** `TestASetUpDoesNotWaitForTheTicketOfAnotherTable` in internal/postgres/setup.
