# D205: a promoted standby was not admitted once it was listed

## Found by
An independent tester (a model).

## How it showed
The primary was stopped, and its unlisted standby was promoted and listed 4 s later. Its writes still failed after 25 s.

## Cause
A promotion that is over 2 s old when first seen counted as a side copy, unless it came after the listing. The keeper that had seen the primary stop was replaced, and that knowledge went with it.

## Fix
A keeper tells its successor since when neither keeper has reached the primary. A promotion since then is a failover, unless the primary was seen to commit afterwards.
A restart of the node lost that knowledge too, so the record now [dates a silent primary's last answer](no-successor.md). It does so only where some standby may be no successor, so a usual failover has no write before its naming.

## Cost
That write.

## What is left
No keeper may have noted the primary's end, because none ran, or etcd was down for the 2 s after it. Then these look the same:

1. B is unlisted or out of reach. A dies, and B is promoted.
2. B is split off and promoted. A takes writes for an hour more, in the keepers' sight, and is then restarted together with them.

The second must not be admitted, so the first needs `freshet promoted`. A note every 2 s would tell these two apart, at the price of a steady stream of writes to etcd.
It would not help if no node ran, which is the usual way to miss a primary's end: the second history then needs only that the nodes stop before B is split off. Both leave the same last note, and a B that forks after it.

## Test
`TestAStandbyThatIsListedLongAfterItsFailoverIsAdmitted` and `TestAStandbyThatIsListedAfterItsFailoverAndTheNodesRestartIsAdmitted` failed before. `TestAStandbyThatIsListedAfterAFailoverThatNoNodeSawIsAdmitted` is expected to fail.

## The open cases, as users meet them
A failover to a standby that was unlisted or out of reach needs `freshet promoted`, if no node ran or etcd was down when the primary stopped, and a node first sees it over 2 s late. So does one whose promotion cannot be dated, as without a superuser's set-up once that server has restarted.
