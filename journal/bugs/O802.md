# O802: Release 0.5's program in Patroni's callback cannot read `copies: auto` (open)

## Found by
An independent tester (a model), on real processes.

## How it showed
A store was upgraded from 0.5 by the changelog, whose last step allows `copies: auto`. No step replaced `freshet` on the members' hosts. At a later failover with no node running, the callback's `freshet promoted` failed with `read etcd key "spec": copies is "auto"`, and every write to a cached table with 25006.

## Cause
A file's `copies: auto` is stored in etcd's Spec, which 0.5 cannot parse. `checkReadable` refuses the change only beside an old node, and a callback leaves no sign of its release.

## Fix
None yet. The changelog now has the missing step, but nothing stops an operator who skips it.

A new cluster already keeps `auto` out of the Spec, in the key `copies`. A file's `auto` should go there too, in the transaction that stores the Spec. Nodes compare digests of the Spec, and those of 0.6 store the word, so the change must wait until all nodes can follow it.

## Test
`TestAChangeToAutoCopiesLeavesASpecThatAnOldCallbackCanRead` is expected to fail. It looks at what etcd holds, and runs no old program.
