# many-farewells: every node connects to a server that is unlisted while the keepers are silent

## Found by
Reasoning, while the number of [stand-ins](../stand-ins.md) was being bounded.

## How it showed
Seven nodes ran, both keepers were killed, and a replica was taken off the list. All five others connected to it at once, in two runs of two.

## Cause
A node without etcd learns of a changed list from a notice on the server that left. The keepers leave that notice for 5 s, and so does any node that does not hear them. Each takes a WAL sender.

## Fix
After 0.6 s without a keeper, the first three nodes post the notice, and say so in etcd. The others skip it only if two have by 1.2 s, which is when they all posted before. So no notice comes later than it did.

Leaving it to nodes that are merely heard was rejected. They may have missed the change or be cut off from the server, and with no notice a node without etcd would prove old rows fresh.

## Cost
Up to three short-lived keys in etcd, besides the keepers' own. If etcd fails in that very second, or two of the three cannot reach the server, every node still connects.

## Test
`TestFewNodesConnectToAServerThatIsUnlistedWhileItsKeepersAreSilent` fails without the fix.
