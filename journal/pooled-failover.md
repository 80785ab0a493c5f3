# A crash between a pooled commit and its token

If PgBouncer gave the token's query to another server than the commit's, a lost write would get a good token.

We held the token's query up with a lock, and crashed the primary behind PgBouncer 1.18 in transaction mode.
The Go client, the examples in Python and TypeScript, and postgres.js with one simple query each gave an error, and no token. PgBouncer keeps a server until the end of a query or a batch, and closes its client if that dies.
`TestAPrimaryThatDiesBehindPgBouncerBeforeTheTokenGivesNoSuccess` covers the Go client.

Two pipelined statements are one round trip too, but PgBouncer may release the server between them. Postgres.js then hung in 2 of 4 runs, with no fault, and PgBouncer logged `got packet 'T' from server when not linked`.
It also hung in 3 of 8 with another function in place of `freshet.token`, and not on a direct connection, in one run. So the manual asks for one query.
