# many-farewells: every node connects to a server that is unlisted while the keepers are silent (open)

## Found by
Reasoning, while the number of [stand-ins](../stand-ins.md) was being bounded.

## How it showed
Seven nodes ran, both keepers were killed, and a replica was taken off the list. All five others connected to it at once, in two runs of two.

## Cause
A node without etcd learns of a changed list from a notice on the server that left. The keepers leave that notice for 5 s, and so does any node that does not hear them. Each takes a WAL sender.

## Fix
None yet. A rule for who may skip the notice could leave none at all, and a node without etcd would then prove old rows fresh.

## Test
`TestFewNodesConnectToAServerThatIsUnlistedWhileItsKeepersAreSilent` is expected to fail.
