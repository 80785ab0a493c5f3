# owners-code: A table's owner can run code as the nodes' role or a mover

## Found by
A model, by reading the set-up's SQL. The test then showed it.

## How it showed
A function in an index's condition ran as the nodes' role in a read by key, and as a mover in `freshet.contents`. The test takes those roles itself, and runs no node.

## Cause
PostgreSQL evaluates the condition as whoever plans the query. The fix of [F136](F136.md) covers only the set-up's role.

## Fix
A read is refused if its plan could run code whose owner lacks the reader's rights. One function decides that from `pg_depend`. It covers indexes, statistics, partition keys and implicit casts, also through operators, domains and other functions.
The first version missed two ways that leave no dependency, which a test then showed: `||` on an enum runs its owner's cast to text, and `satisfies_hash_partition` runs another table's partition key.
It also counted a cast from a column's enum to a stranger's type, with which any role could have stopped a table's misses.

- A batch of fills calls it first. It is marked immutable there, so a prepared statement calls it only after the table or a partition has changed. It also refuses a view that has taken the table's name, as does `restrict_nonsystem_relation_kind`.
  At first that statement also locked the table, by a subquery that never ran. The audits of the origin limit count statements that select from it, and so saw each fill twice. The lock closed only one way into the race below, and was dropped.
- Every direct read in a move calls it. That closed a worse hole: a superuser read its own table directly, even if an index there used another role's function.
- The event trigger fails a migration that adds such code, which would otherwise stop the table's misses unannounced.
- Fills and moves turn `constraint_exclusion` off, under which the planner ran a partition's checks.

## The race
`CREATE INDEX` does not wait for readers, so an owner could commit one between the check and the plan. No reader can prevent that, so the rule is now that such code is never committed for a cached table.
Reading the event triggers with that in mind found five ways past them, and not only the one that was known:

| Way in | What stops it |
| --- | --- |
| `CREATE INDEX CONCURRENTLY` commits before its event trigger, and `REINDEX` then makes the index valid | The trigger at the command's start leaves a deferred one, which checks at that first commit. Invalid indexes count too. |
| A migration at repeatable read does not see a function, index or cast that is newer than its snapshot | It fails if it depends on what it does not see. If it brings in an existing table, it fails once anything has committed, since no function lists a table's present indexes. |
| Two transactions each add half: an index and a rename, or a cast and a column | Locks. A call that binds late is refused whether or not its cast exists yet. |
| A schema is renamed under a move's lock | The rename locks the cached tables. |
| A domain with a check takes the table's name, which a fill also used as a type (by reading only) | Fills name only the table. |

Where no event trigger vets the owner, the read is refused until the owner is trusted. That includes the schema's owner, who can replace the table.

These ways were weighed, and none was built:

| Way to close it | Against it |
| --- | --- |
| A lock that keeps indexes off | A replica cannot take one, nor can a role with only `SELECT`. |
| `SET ROLE` to a weak role | The code can reset it. |
| A definer that belongs to the table's owner | The nodes' role would gain the owner's rights, and the code could still replace the session's prepared statements. |
| A definer that belongs to a powerless role | Not every set-up may make a role, and it would need to read all cached tables. |
| Holding every lock first, so that the planner takes in no invalidation | A backend also takes them in between two messages, and at any miss of its catalog cache. |
| A login for each owner, without `REPLICATION` | It would work, but needs a password and connections for each. |

## Cost
A table whose index uses the application's own function needs an `ALTER FUNCTION ... OWNER TO`. Behind a pooler, each batch makes the check.
With no event triggers, another role's table needs a `GRANT`. On a busy database, an existing table is attached or swapped in only at read committed.
The full search took 0.13 ms in an empty database, and 4 ms beside 1,000 functions and tables of another role. A plain table with no such dependency is spared it.

## Test
`TestAFillRunsNoCodeOfTheTablesOwner`, `TestAnOwnersCodeDoesNotRunAsAMover` and `TestNoMigrationGivesACachedTableCodeThatItsReadersWouldRun` failed before. So did `TestAFillRunsNoCodeThatAnOwnerAddsDuringIt`, `TestWithNoEventTriggersAFillReadsOnlyATrustedOwnersTable` and those of `vet_test.go`.
