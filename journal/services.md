# Commits and tokens in real services

## `Session.Commit` has to be `COMMIT`

A token may only be given for a durable commit. So `Commit` must know `synchronous_commit` as it was at the very end of the transaction, and a deferred
trigger can change it. The first version ran `SET CONSTRAINTS ALL IMMEDIATE` before it looked. That changes the order of triggers: one that inserted a bill
with fares of 40 and 2, and another that totalled them, stored 0 with no error.

| Option | Verdict |
| --- | --- |
| Read the setting before `COMMIT` | Misses a trigger that turns it down. |
| A deferred trigger of our own | Needs a write, and triggers that others queue still run after it. |
| **A cursor `WITH HOLD`** | Chosen. `COMMIT` runs its query after the last deferred trigger, and keeps the row. Still one round trip, also through PgBouncer. |

The cursor has a fixed name, or each commit would add an entry to `pg_stat_statements`. Triggers may now warn during `COMMIT`, so the warning of a cancelled
wait for a replica is known by its source file, which does not depend on the server's language.

`pgx.BeginFunc` commits after its function returns, and reported the closed transaction as a failure, so a retry wrote twice. Leaving every transaction open
would leak the connections of programs that never call `Rollback`. We first looked for `BeginFunc` in the stack trace. [That failed](write-owns-the-transaction.md), and `Session.Write` came of it.

`database/sql` hides a transaction's connection. `CommitSQL` reaches it by passing an argument that pgx's driver calls back. Other drivers are refused: they would
hide that warning.

## Replace or merge

A caller that keeps the last response's token loses a write whenever a poll overlaps it (300 of 500 reads were stale). A caller that only ever joins tokens never
sheds a position, and would hear of a lost write for ever. So a response must replace exactly what its request carried.

**Wrong guess: the caller knows what it sent, and that is enough.** The response may come from a cache, or from a service that never saw the header and returns only
its own write's token. A gateway cannot tell whether its handler passed the token on. So the server names the token that it started from, in
`Freshet-Token-Replaces`, and without that the caller only adds.

Cookies follow the same rule with no script: a new name for each response, which removes the names that it was sent. Naming a cookie by its content would spare
duplicates, but a slow response could then remove a token that another had just set again. The price is one cookie for each of the requests that overlap.

## Keys in shared caches

| Option | Verdict |
| --- | --- |
| No token on cacheable responses | A `GET` with no `Cache-Control` is cacheable, so most reads would lose their session. |
| Add `Cache-Control: private` | Overrides the application, and a proxy may overwrite it. |
| Hash the keys | Keys are easy to guess, and it needs a new format. |
| **A token for whole shards, unless the response is private** | Chosen. It asks for more, never less. |

## `Decode`

`encoding/json` matches no `DeletedAt` to `deleted_at`, and says nothing, so a deleted trip looked live. Matching names more loosely would still pass over a column that
is not cached. So a field without a column is an error, even with `omitempty`, which is on nearly every such field. That needed a decoder that knows which fields
it filled. For a row of 560 bytes it takes 1.2 µs and 568 bytes, against 6.5 µs and 784 for `json.Unmarshal` (`BenchmarkRow`, three runs on a busy machine).
