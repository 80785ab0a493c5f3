# N45: each silent connection to the peer port took a thread

## Found by
An independent tester (a model).

## How it showed
1,024 connections that sent nothing killed a node whose tasks were capped.

## Cause
A socket went to the event loop before its handshake. Until the loop attends to it, such a socket waits in a blocking `poll`.

## Fix
The handshake runs on the ordinary connection, in the runtime's poller. The socket moves to the loop, beneath its TLS, once the peer has proved itself.

## Cost
None found.

## Test
`TestSilentConnectionsTakeNoThreads`. Before the change, 400 connections took 398 threads.
