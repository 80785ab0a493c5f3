# D203: a mark admitted a second writer

## Found by
An independent tester (a model).

## How it showed
B was the primary after a failover, and C followed it. The node lost B, and the operator marked it out. A, which had never followed B, was promoted and admitted.
Both took writes, and reads lacked B's.

## Cause
`namer.supplants` had a case each for a named member that is unlisted, marked out or silent. Each let in a server of any history, and only two asked whether a replica still followed the named one.

## Fix
All three now share one rule. A server takes the named one's place by itself only if it continues the record's log, is the only member in service, or is of another database system.
The last two take the operator's edit or marks. A named member that is seen to follow the other also gives way. Anything else waits for `freshet promoted`.

Adding the missing question was not enough: with C silent too, A was still admitted. The wider rule also ends the second history of [silent-writer](silent-writer.md).

## Cost
A second failover, to a server that missed the first, needs `freshet promoted`. `freshet status` names the command.

## Test
`TestAMarkOnThePrimaryAdmitsNoServerThatNeverFollowedIt` failed before.
