# TW3: marks were doubted although nodes had run through etcd's restart

## Found by
An independent tester (a model).

## How it showed
etcd was restarted under running nodes. Later a member was marked out, and all nodes restarted within 4 s. Every read was refused, because etcd had supposedly restarted while no node ran.
The same followed if all nodes stopped within about 3 s of a restart of etcd.

## Cause
A restart of etcd breaks the vigil ([TF6](TF6.md)), and replacing it takes over 3 s. Nodes replaced it only while there was a mark, and stopped without regard to it.

## Fix
Since 4a8e780 the vigil is kept with or without marks, which ended the first history. For the second, a node that is told to stop while there are marks now waits for a broken vigil to be replaced.

If the last node dies in those seconds, the marks are still doubted. Nothing in etcd then shows that a node had checked it, and the refusal says so.

## Cost
With a member marked out, a stop takes up to 6 s longer just after etcd has restarted (1.1 to 3.2 s in three runs), and 2 s longer while etcd is down.

## Test
`TestAMarkStandsIfTheLastNodeLeavesJustAfterEtcdHasRestarted` failed before the wait. `TestARestartOfEtcdIsNotHeldAgainstALaterMark` fails if the vigil is kept only while there are marks.
