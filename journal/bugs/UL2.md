# UL2: `doctor` did not warn of a replica whose restart would stop reads

## Found by
An independent tester (a model).

## How it showed
In [UG3](UG3.md), `doctor` had no warning while the keepers took a member's connection for a stranger's. In [UG2](UG2.md), it warned only that a stream could end.

## Cause
It counted each answering replica as the owner of one connection, whatever its name. It did not read what the keepers had concluded.

## Fix
It warns of UG2's set-up: a replica with no slot and an `application_name` of its own, in a shard of three or more members.
No set-up leads to UG3, and no server shows that it has happened. So `doctor` also reads the keepers' census in etcd, and warns of each connection there that still lasts and is tied to no member.
A node without etcd has no such record, and gets only the first warning. UG2 and UG3 themselves stay open.

## Cost
None.

## Test
`TestAReplicaThatNeitherNameNorSlotIdentifiesIsWarnedOf` and `TestTheDoctorWarnsOfAConnectionThatTheKeepersHaveNotTied` failed before. In the tester's scripts for both bugs, the warning now comes before the refusal.
