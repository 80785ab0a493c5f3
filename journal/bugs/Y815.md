# Y815: after a fork under gevent, a read gave another key's row

## Found by
An independent tester (a model).

## How it showed
A program forked with reads in flight, and the nodes stalled. `get("trips:11")` in the parent returned trip 1. Also, children took the parent's replies, and a watch that a worker inherited made the parent's yield another key's row.

## Cause
Greenlets survive a fork, and only the start of a read looked at the process id. The child's copies sent old keys on the parent's sockets, under the ids that the parent used next.

## Fix
[One rule](../python-ownership.md): each lock and each use of a socket checks the process id, and a read that finds it changed starts again on new connections. Apart from that, ids of gets and watches start at random and depend on the process id, so a stranger's reply matches no call and drops the link.

## Cost
See the rule's page.

## Test
`test_a_process_gets_its_own_replies` and `test_a_forked_copy_of_a_link_gives_other_ids`.
