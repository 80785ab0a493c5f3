# W808: A stopping node redirects clients that are not in cluster mode (open)

## Found by
An independent tester (a model), on real processes.

## How it showed
Under `copies: auto`, such a client read from a node that got `SIGTERM`. The node ended its connection. The client dialled the same address again, and got `MOVED` for every read during 8 s.

## Cause
`Server.leavesToOthers` is false once the map no longer lists the node, so it stops forwarding, and redirects everyone.

## Fix
None yet. To go on forwarding is one line, but would undo [J210](J210.md). Most of a cluster client's connections show no sign of cluster mode, and go-redis fetches a new map only after a `MOVED`. It would stay with the node until its port closed, and fail reads then. `TRYAGAIN` has the same flaw. This is reasoned from J210, and was not tried.

A node could give each new connection one `MOVED`, and forward its later reads. That leaves such a client one failed read where it now has 8 s of them, and must be measured with the stock clients. To leave none, a setting or a port must say which kind a client is.

## Test
`TestANodeThatHasLeftRedirectsNoClientThatCannotFollow` is expected to fail. `TestANodeThatHasLeftStillAnswersAStockClientWithAnOldMap` asks for the opposite of the same kind of connection, so a fix must change one of them.
