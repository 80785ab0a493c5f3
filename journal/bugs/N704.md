# N704: After a failed pipeline, Predis 1.1 gave each key another key's row (a defect of Predis)

## Found by
An independent tester (a model).

## How it showed
A node was killed during a pipeline of Debian's Predis 1.1.10. One or two of eight workers then got other keys' rows for as long as they lived. Predis 3.9 did not in twelve.

## Cause
A pipeline writes to all nodes, and an error closes only the one connection. The others keep their unread replies. Each node's reply is right. Against Valkey 9.1, a pipeline beside a frozen server did the same in 5 of 6 runs.

## Fix
The manual warns of it. No node can mend it, since it cannot see that a client has left replies unread.

## Cost
None.

## Test
`TestPredisGetsItsOwnRowsAfterAPipelineFails`, in `test/clients`, is expected to fail. It runs only where PHP and Predis are installed. CI installs both, if its system has those packages. With one client that read the keys in the same order again, the bug showed in one of eight runs. In reverse order it showed in about six of ten, and with up to ten clients in 12 of 12.
