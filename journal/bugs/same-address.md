# same-address: a second process displaced a slow node that advertised the same peer address

## Found by
A review (a model) of the fix of [CI13](CI13.md), whose test had lost this case.

## How it showed
In a test, a process with a running node's name and peer address joined if the node's objection was 0.9 s late. That is what a file which was copied to another machine leads to.

## Cause
The same peer address was taken for a sign of a restart, which waits only 300 ms. But an advertised address is only text.

## Fix
The short wait also needs the same host name, which etcd's record of the node's file has. On one host a duplicate cannot open its ports, and exits before it joins.

Two processes that share a host name and an advertised address, but not a listening socket, still look like a restart. One of them then exits, as after a pause that outlasts the lease.

## Cost
A node that is killed, and comes back at once on another host with the same address, waits for its old lease: 2 s with etcd's defaults.

## Test
`TestSecondProcessWithOneNameIsRefused` has the case again, for objections that are 0, 0.9 and 3 s late. The last two failed before.
