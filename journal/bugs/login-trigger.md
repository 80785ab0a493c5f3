# login-trigger: a login trigger changed streamed rows, or kept Freshet out

## Found by
An independent tester (a model).

## How it showed
A trigger `ON login` set `timezone`, `datestyle` and `extra_float_digits`. After an update, 19 of 20 rows were served with `"due":"05/04/2031"` and rounded floats. Fills were right, and `doctor` found nothing.

With a trigger that recorded each login in a table, no probe or stream could connect, though `psql` could.

## Cause
Every session but a fill's had its settings only as start-up parameters. The trigger runs after those. So it undid them, and it ran read-only with `pg_catalog` as its whole search path.

## Fix
The login carries only what ends the session of a node that freezes at once, its name and its encoding. One round trip then makes all settings, commits, and reads them back. A session that has not kept them is refused.

Looking for the rest of the kind gave more to pin: `quote_all_identifiers`, which changes how a `regclass` prints; `standard_conforming_strings`, `array_nulls`, `transform_null_equals`, `exit_on_error`,
`lock_timeout` and `application_name`; the temporary schema's place in the search path, since a trigger's table could hide a catalog; and for fills the planner's switches.

One thing broke on the way. The catalog read the database's currency by `SET lc_monetary TO DEFAULT`, and a session's default is its start-up parameter. It now takes the session's own value, which also shows a trigger's.

## Cost
One more round trip for each probe connection and redial; streams and fills had one already. A pooled fill makes ten more settings: see [partitions](../partitions.md).

## Test
`TestALoginTriggerChangesNoSettingOfASession`, `TestALoginTriggerMayDoWhatItDoesForPsql` and `TestASessionThatLosesItsSettingsIsRefused` each fail without the fix.
