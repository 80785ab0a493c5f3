# restored-rights: A restore without privileges opens Freshet's functions

## Found by
A model, by reading the set-up's SQL. The test then showed it.

## How it showed
After a dump with `--no-privileges` was restored, and `USAGE` on schema `freshet` was granted, a role with no other rights could call `freshet.compile_buckets`. The interlock's error suggests that grant for a side copy. A set-up closed the function again.

## Cause
Such a dump has no `REVOKE`, and PostgreSQL lets everyone call a new function.

## Why it is open
No fix was tried. Each function that has its owner's rights would have to check its caller.

## Test
`TestARestoreWithoutPrivilegesOpensNoFunction`, which is expected to fail.
