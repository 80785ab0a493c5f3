# V605: A side copy was held after each restart, with no lasting remedy named

## Found by
An independent tester (a model), on real processes. The last fix of [M203](M203.md) caused it.

## How it showed
A role that is no superuser restored a dump on a developer's server, which was written to by loopback. Each restart held its writes again, and `freshet.admit()` helped only until the next.

## Cause
With only local writers, an admission lasts for one run. No node watches such a copy.

## Fix
The error, the manual and the changelog name the command that turns a copy's interlock off. The copy is still held until someone runs it: see [same-timeline](same-timeline.md).
To exempt a database that came by a dump, or was admitted by hand, would also exempt a real primary that did, and so its snapshots.

## Cost
One command on such a copy.

## Test
`TestAHeldSideCopyIsToldOfARemedyThatOutlastsRestarts` failed before.
