# D205: a promoted standby was not admitted once it was listed

## Found by
An independent tester (a model).

## How it showed
The primary was stopped, and its unlisted standby was promoted and listed 4 s later. Its writes still failed after 25 s.

## Cause
A promotion that is over 2 s old when first seen counted as a side copy, unless it came after the listing. The keeper that had seen the primary stop was replaced, and that knowledge went with it.

## Fix
A keeper tells its successor since when neither keeper has reached the primary. A promotion since then is a failover, unless the primary was seen to commit afterwards.

## Cost
None. A node that restarts between the failover and the listing still asks for `freshet promoted`.
The record could note where a silent primary's log ended. That was not built: it puts a write before every naming, and the primary may go on while no node runs.

## Test
`TestAStandbyThatIsListedLongAfterItsFailoverIsAdmitted` failed before. `TestAStandbyThatIsListedAfterItsFailoverAndANodesRestartIsAdmitted` is expected to fail.
