# unlisted-after-rollback: A partition that is added beside a migration which rolls back keeps its table read from the database

Open. It gives no wrong answer.

## Found by
An independent tester (a model), as what the fix of [left-unlisted](left-unlisted.md) leaves. Another found the case of a prepared transaction.

## How it shows
1. A transaction takes the lock of publication `freshet_partitions`, and keeps it. It has either made a partitioned table unfit, as by dropping its key, or added a partition and been prepared.
2. Another adds a partition to a second table. Its commit has that table locked, so it does not wait, and leaves the partition unlisted.
3. The first rolls back, or is ended by `COMMIT PREPARED`.

The second table is then read from the database, within the origin limit, until the next migration of a partitioned table, or `SELECT freshet.publish()`, which `doctor` advises.

## Cause
The holder's commit is to list what others left. But PostgreSQL runs no trigger at a rollback or at `COMMIT PREPARED`.

| Not built | Why |
| --- | --- |
| Take the lock only at the commit | Updates of a listed partition fail once it has no key, and a migration may make some. |
| The second commit waits | It would hold up its table for as long as the first transaction lasts. |
| A keeper lists it | Nodes promise to write nothing, and to take no transaction id. |
| A spare publication | Streams would have to restart, and facts to follow two lists. A migration could hold both locks. |

## Test
`TestAPartitionIsListedOnceTheHolderOfThePublicationsLockHasEnded` is expected to fail in both cases. It also checks the remedy.
