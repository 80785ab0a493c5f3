# F134: any login ran its own code as the set-up's role

## Found by
An independent tester (a model).

## How it showed
A role with only `LOGIN` made a temporary domain named `pg_lsn`, and called `freshet.log_end()` and then `freshet.await_disk()`. The domain's check ran as the superuser. A mover could do the same with `varbit` and `freshet.closed()`.

## Cause
PL/pgSQL resolves a variable's type at the session's first call, and keeps it. A definer's own `search_path` came too late for the functions that it calls.

## Fix
Every function fixes its own `search_path`, or has a body in standard SQL, which is bound when it is made. The set-up also fixes that of functions left from earlier formats: generated ones are replaced only if their body changes, which the first attempt missed.

Reading all that the definers reach found more:

- A role that may create schemas could make `freshet` first, with its own functions in it. So could the owner of an earlier set-up that a superuser repeats. The set-up now stops there (`trust.sql`). It cannot take the objects over, since it must call some to learn which buckets are closed.
- `freshet.wait_flag` reads `/proc/self/mem`. No caller chooses the address, and it returns one bit. But with `debug_print_plan` a caller was sent its plans, which hold addresses and bytes. It now sends no such message, and only the nodes' role can call the function above it.
- Definers that show statistics were open to all. They are now for the nodes' role.

**Left:** a cached table's owner can run code as the nodes' role, as with any reader of its table. The manual says so.

## Cost
Each call of a trigger's test and of `freshet.token` sets and restores one setting. Set-up format 5. A superuser must state its trust to repeat a lesser role's set-up.

## Test
`TestNoFunctionRunsACallersTypesWithAnothersRights` shadows every built-in type and calls every function. `TestNoRoleHasMoreRightsInTheSchemaThanTheManualGivesIt` walks the catalog, and fails for a new definer that it does not list.
Also `TestTheSetUpRunsNothingThatALesserRoleLeftInItsWay` and `TestACallerIsShownNoneOfTheServersMemory`.
