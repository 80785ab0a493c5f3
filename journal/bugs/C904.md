# C904: behind Pgpool-II, `GetOn` read a late replica

## Found by
An independent tester (a model).

## How it showed
With `disable_load_balance_on_write = off` or `dml_adaptive`, and a replica whose replay was paused, 10 of 10 reads gave the old row, also to the writer.

## Cause
`GetOn` takes a transaction to stay on one server. Pgpool-II then routes each statement: the questions call volatile functions and go to the primary, while the query goes to a replica.

## Fix
None yet. These were weighed, and not built:

| Option | Doubt |
| --- | --- |
| Ask which server answers by a statement with no volatile function | One more round trip, and `statement_level_load_balance` picks anew for each statement. |
| Spoil the transaction on all servers by `SET LOCAL`, and mend it on the vetted one by `set_config` | We found no setting that any role may change and that fails every query. |
| Refuse Pgpool-II, known by `SHOW pool_version` | Its default is safe, and the question fails a transaction elsewhere. |

## Cost
None.

## Test
`TestALentQueryIsNotSentToAnotherServerThanItsQuestions` is expected to fail.
