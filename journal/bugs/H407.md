# H407: A new node missed the restore of an earlier run's dump

## Found by
An independent tester (a model), on real processes.

## How it showed
A dump from before the primary's last restart was restored over the database. Once the lone node had restarted, a discarded write's token got the older row.

## Cause
The present run and earlier ones each had their own test for a dump. The former looked for a replaced note of the same run, and that dump had none.

## Fix
Both use the function of [H403](H403.md).

## Cost
If a restored database restarts before its first write, what sessions read in between gets `LOST`.

## Test
`TestADumpFromAnEarlierRunIsReportedByANewNode` fails without the fix.
