# V406: One table's restore was silent in three set-ups (open with no event triggers)

## Found by
An independent tester (a model), on real processes.

## How it showed
[U305](U305.md) remained for a partition under `interlock: off`, and with no event triggers for a partition or a table without the interlock.

## Cause
The only sign was a trigger of Freshet's that the dump brought, and `freshet.publish()` looked for it only on a listed table.

## Fix
The event trigger also notes a partition that is attached in a session with a dump's settings. That comes before its rows.

With no event trigger, nothing runs in that session. The catalog is then the same as after a new partition or a table that a migration has filled, unless the names of earlier ones are kept. That was not built.

## Cost
A needless alarm after an archived partition's dump is loaded.

## Test
`TestADumpOfOnePartitionIsReported` fails without the fix. `TestADumpOfOnePartitionIsReportedWithNoEventTrigger` is expected to fail.
