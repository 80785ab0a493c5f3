# J816: The Node.js middleware cut a long token's newest parts

## Found by
An independent tester (a model).

## How it showed
A user made about 100 writes and no read. A failover undid the last 22, and the user got the old row with no `LOST`.

## Cause
Past its limit a token was cut, and the strict part stood in for the rest. No failover makes that part lost.

## Fix
The package joins a long token itself: it drops keys and lower positions, and then makes ranges of tickets. What is still long goes whole.
To wait for a node's `join` would have delayed responses, and failed just when nodes are down.

Only a session that has over 32,000 bytes after joining, which no node would read, still gets the strict part in place of the rest.

## Cost
A token that is too long even when joined can be refused by a proxy.

## Test
"a user who writes and never reads ...", in clients/node/test/http.test.ts, and "a joined token covers each part ...", in clients/node/test/vectors.test.ts.
