# T801, T806: A ticket after a table's restore hid an earlier one's loss

## Found by
An independent tester (a model), on real processes.

## How it showed
A session wrote a row, and the table was restored after `freshet.note_restore()`. The session wrote again on a connection from before, and then read the older row with no `LOST`.
With no node, `rollout` reported each of that connection's new writes as lost (T806). A node that had not seen the restore did so after a clean restart.

## Cause
Plans hold the value of `freshet.ticket_head`, which has the restore's mark. `note_restore` renewed only the plans of `freshet.token_head`. That is [H701](H701.md) again, in a second function.

## Fix
`freshet.discard_plans` has every session plan everything again, so there is no list to forget a function in. It repeats a grant on the schema: PostgreSQL resets all cached plans when a row of `pg_namespace` changes.

| Option | Verdict |
| --- | --- |
| Renew `ticket_head` too | The third function would do it again. |
| Pass `freshet.last_restore()` as an argument | A plan is renewed only for the functions that its own text names, so an inlined caller would hide it. |
| Renew every immutable function in the catalog | That would clash with a move, which replaces some of them. |
| **Discard all plans** | Chosen. |

## A ticket during the restore
Reading the fix showed another way. A restore that is one transaction notes its position at its start, and its mark shows only at its commit. A token from in between has the old mark, and so replaces the lost one, but lies past the position.
Nodes now report such a part as lost too (`Log.lacksMark`), as `rollout` already did. They do so only under set-up format 7, since an old connection's tickets would otherwise get `LOST` for as long as it lasts.
Locking tickets out until the commit would have stopped the writes to all other tables.

## Cost
Each statement of the database is planned once more after a restore. A ticket does no more work: see [T809](T809.md) for the figures. A token from during a restore gets `LOST`, like one from before it.

## Test
`TestNoPlanKeepsAValueThatARestoreOrARefreshHasChanged` takes every immutable function from the catalog, adds one, and compares an old session's values with a new one's. It failed for `ticket_head`, `run_key` and the added one.
`TestATicketDuringOrAfterARestoreDoesNotHideAnEarlierOnesLoss` gets the older row without `lacksMark`.
