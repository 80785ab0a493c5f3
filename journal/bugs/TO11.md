# TO11: `doctor` with an outdated file advised a set-up that unpublishes a cached table

## Found by
An independent tester (a model).

## How it showed
A file that lacked a cached table got "published but not cached", with the set-up as its fix.

## Cause
Every fix took the file for the truth. So did the advice to seize the buckets of a shard that the file lacks.

## Fix
If the file differs from the settings in etcd, every fix says first to bring it up to date. With or without etcd, advice to run the set-up names the tables that it would unpublish.

## Cost
Longer fixes during a rollout.

## Test
`TestASetUpThatWouldUnpublishATableSaysSo` and `TestTheDoctorDoubtsAFileThatIsNotTheClusters` failed before.
