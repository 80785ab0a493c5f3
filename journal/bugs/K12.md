# K12: a step of the wall clock shifted a read's deadline, and a waiting reload dropped passwords

## Found by
A review (a model).

## How it showed
By reading. Neither was seen on a running cluster.

## Cause
The Go client turned a context's deadline into its own time by subtracting the start of the process. For a deadline with no monotonic reading,
that is off by every step of the wall clock since then. And a reload replaced the members' passwords before the cluster had taken its file.

## Fix
The deadline is counted from the present. Since 8e69c2d a reload keeps the passwords of members that the cluster still has.

## Cost
One more reading of the clock for a call whose context has a deadline.

## Test
`TestADeadlineByTheTimeOfDayOutlastsAStepOfTheWallClock`; with the old subtraction a step of an hour left -59 minutes, or the whole timeout.
`roster_test.go` checks the passwords while a change waits. That half was not seen to fail.
