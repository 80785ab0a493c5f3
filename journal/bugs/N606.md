# N606: The manual's write in one round trip got a token with no record

## Found by
An independent tester (a model), on real processes.

## How it showed
`BEGIN; UPDATE ...; COMMIT; SELECT freshet.token(...)` was sent as one query. After a power cut of node and primary, its token got `LOST`.

## Cause
Only a query that began with the call, or with its `COMMIT`, made a record. Any other has a cursor that fails the commit of a write, and would have failed the record's.

## Fix
A query that ends so makes a record too. Its writes stay forbidden, since the call may be an earlier one of that query, and the record makes that check first.

## Cost
The record's commit.

## Test
`TestATokenThatEndsItsWritesQueryIsRecorded` fails without the fix.
