# P206: under a second login, no failover was admitted

## Found by
An independent tester (a model).

## How it showed
The nodes were given a second role with all the rights that the manual lists. Reads were served and `doctor` was content, but after a promotion every write failed.

## Cause
The database counts an admission only from the role of the last set-up, and no node checked that it had that role.

## Fix
A probe fails for a login whose admission would not count, and names the fix. `doctor` reports it, and a node with such a login does not turn ready while others serve. It ends with the grant, or with a set-up.
Roles of earlier set-ups go on counting, so a rotation needs no moment at which all nodes change.

Counting every role with `REPLICATION` was rejected: any subscriber could then admit a second primary.

## Cost
Nodes that ran under such a role need one `GRANT` before the upgrade. One more statement with each fingerprint.

## Test
`TestOnlyALoginThatCouldAdmitAPrimaryGetsSamples` and `TestALoginThatCouldAdmitNoPrimaryIsAFaultAndStopsARoll`.
