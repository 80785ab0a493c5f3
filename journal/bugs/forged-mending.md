# forged-mending: Any role could turn the event triggers off

## Found by
An independent tester (a model), by reading.

## How it showed
After `SET freshet.mending = on`, an owner attached another shard's rows unread. With `freshet.made_way`, any role had any cached table published again.

## Cause
The event triggers kept their state in settings.

## Fix
The first counts only for a role with the set-up's rights, or if it names a row that this transaction wrote with those rights. The second counts only for tables that the session owns.

## Cost
An unlogged table, `freshet.chores`.

## Test
`TestAnOwnersSettingsDoNotTurnTheEventTriggersOff`.
