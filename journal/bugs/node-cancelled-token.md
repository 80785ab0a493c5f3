# The Node.js package used a token whose wait had been cancelled

## Found by
An independent tester (a model), who compared the two packages' wrappers, and then tried it on PostgreSQL 16.14.

## How it showed
A statement committed by itself, and the wrapper's `SELECT freshet.token()` was cancelled while its record waited for a replica. After a quorum's failover the session got `write_lost`, though its write had survived.

## Cause
PostgreSQL 16 [only warns](V404.md) of that cancel. The wrapper heeded the warning for a ticket, but not for a token. Python's heeded both.

## Fix
The warning fails any query of the wrapper's own. The session gets the strict part, and `onNoToken` is told.

## Cost
None.

## Test
"a token whose own wait for a replica is cancelled is not used", in clients/node/test/writes.test.ts, fails without the fix. It uses a stand-in for the function, so that it runs on any release.
