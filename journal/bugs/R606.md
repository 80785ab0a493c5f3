# R606: A dump with neither schema freshet nor comments was restored with no LOST

## Found by
An independent tester (a model), on real processes.

## How it showed
`pg_dump -N freshet --no-comments` was restored with `--clean`, under a superuser's set-up. A session read the row from before its write.

## Cause
As in [R501](R501.md), no event trigger sees that restore, and the birthmark is a comment.

## Fix
The set-up records the oids of the publication, the event trigger and the cached tables, in schema `freshet`. A table that is new since, beside a new publication or event trigger, was restored.
Nodes refuse it until `freshet.publish()`, a set-up or a migration has noted that.

Either half alone is ordinary: a swap makes a table, and an operator may make the publication again. The record holds its own `xmin`, so `pg_upgrade` and a whole dump make it void.

## Cost
After those two, this case is silent again until the next set-up. A publication that is made again by hand gives a false `LOST`, if a cached table was swapped since the last set-up.
A few more look-ups in each fingerprint.

## Test
`TestARestoreThatMakesTheEventTriggersAnewIsFoundWithNoComments` fails without the fix. `TestANewPublicationOrEventTriggerAloneIsNoRestore` has what must give no alarm.
