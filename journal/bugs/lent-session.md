# lent-session: Any role's code passed for the administrator in whose session it ran

## Found by
A model, by reading. Tests on real servers then showed it.

## How it showed
A role put its function in the condition of an index on a table of its own, and a superuser ran `ANALYZE`. The function could then:

- set `freshet.mending`, and give a cached table of its own an index whose code would run as the nodes' role,
- set `freshet.setup`, or take the keepers' lock, and write to a server that had no admission,
- drop a trigger of another role's cached table, with a quoted name that read as a command.

## Cause
A function that has its owner's rights cannot see its caller, so these went by the session's role. `ANALYZE`, autovacuum, `REFRESH` and subscriptions run an owner's code in another's session.

## Fix
The session's role counts for nothing there. `freshet.is_lent` knows such an operation by its refusal to close a cursor. `freshet.may_call` had the same mistake, after a restore without privileges.
The first fix missed the lock, whose holder is another session. That now counts only for a WAL sender, as keepers are, or for a login of the nodes' role itself.

## Cost
A subtransaction for each of the set-up's commands. An `ALTER TABLE` from such code cannot retype a routing column.

## Test
The three `TestCodeInAnAdministratorsSession...` tests failed before. They use `ANALYZE`, and not autovacuum.
