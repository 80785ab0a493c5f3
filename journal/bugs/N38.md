# N38: after etcd had been emptied, the next edit of a file was dropped

## Found by
An independent tester (a model).

## How it showed
A standby that was listed in every file stayed unlisted through two reloads, each of which logged success. After its promotion 20 of 20 reads were stale.

## Cause
The nodes put back the settings, but not the records of their files. A running node then counted as a new one.

## Fix
All records are put back, and a reload waits for that. A reload that leaves the file different from the cluster fails.

## Cost
None measured.

## Test
`TestAReloadRightAfterEtcdLostItsDataTakesEffect` failed when the files' records were not put back. The tester's script holds.
