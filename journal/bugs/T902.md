# T902: A stranger's prepared query holds up a take (open)

## Found by
An independent tester (a model), on real processes. Release 0.6 has it too.

## How it showed
A role with no grant ran `BEGIN; PREPARE q AS SELECT FROM freshet.ownership FOR SHARE` on the new shard, and stayed idle. The take failed after 10 s, while the bucket had no owner.

## Cause
PostgreSQL locks a table when it parses a statement, and checks rights only when it executes one. A take, like a seizure, waits for movers by an exclusive lock on that table. [T804](T804.md) closed only the ways through Freshet's functions.

## Fix
None. The error names the process, and the call succeeds once that has ended. No grant helps, since every writer needs the use of the schema.

| Option, each only weighed | Verdict |
| --- | --- |
| An advisory lock | Any role can take one. |
| Lock modes that no parse takes | Movers would need `SHARE`, for which a prepared write would then hold them up. |
| A row's lock, or a table in a schema that strangers cannot use | Either may work. But drains and migrations use the present lock too, and so do the movers that are under way in an upgrade. |

## Cost
None.

## Test
`TestAStrangersPreparedQueryHoldsUpNoTake` is expected to fail.
