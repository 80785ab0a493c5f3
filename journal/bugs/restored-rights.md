# restored-rights: A restore without privileges opens Freshet's functions

## Found by
A model, by reading the set-up's SQL. The test then showed it.

## How it showed
After a dump with `--no-privileges` was restored, and `USAGE` on schema `freshet` was granted, a role with no other rights could call `freshet.compile_buckets`. The interlock's error suggests that grant for a side copy. A set-up closed the function again.

## Cause
Such a dump has no `REVOKE`, and PostgreSQL lets everyone call a new function.

## Fix
The definers for nodes and movers look at their caller, unless the set-up's grants are in place. A grant on one column shows that, since default privileges cannot make one. The trigger functions act only on Freshet's own tables.

To look always would have refused an operator's own definer around a move. The five functions behind an admission make no check: every writer reaches them, and they tell nothing that it does not.

## Cost
One look at the catalog in each such call.

## Test
`TestARestoreWithoutPrivilegesOpensNoFunction` failed before.
