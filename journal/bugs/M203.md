# M203: a lone server's copy took writes with no admission

## Found by
An independent tester (a model).

## How it showed
A lone `url` was set up by a role that is no superuser. Its base backup, started on another port, acknowledged a write that the cache never saw.

## Cause
With no replica and no right to read files, `admits_itself` let any server on the admitted timeline pass for the original after a crash.

## Fix
It must also have the same port. A lone server now gets the slot that names its directory, if the role may make one, and a logged sequence says that it did. A base backup has the sequence and lacks the slot.

A copy with the same port, and the slot or no right to make one, has all that the server has after a crash or a failover that moves its disk. Those must take writes with no node, so it does too.

## Cost
One more slot on such a server. It waits for a node after a change of its port, or after a crash if the slot has been dropped.

## Test
`TestACopyOfALoneServerTakesNoWriteUnderARoleThatMayReadNoFile` failed before.
