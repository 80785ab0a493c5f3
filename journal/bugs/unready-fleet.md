# Nodes that started beside an open write transaction served reads, and were not ready

## Found by
An independent tester (a model), on real processes.

## How it showed
A fleet started while a write transaction was open on its only shard. Every read was answered, from the database, but `/readyz` failed for as long as the transaction lasted.
An orchestrator would have sent those nodes no traffic.

## Cause
Nodes that start together were ready only once some shard was fresh, which takes a stream. PostgreSQL gives none before the open write transactions have ended.

## Fix
They are ready once some shard can be served at all: it is fresh, or it has a guard and a proof, which is all that a read of the origin needs.

## Test
`TestNodesThatStartBesideAnOpenWriteTransactionAreReady` failed before. `TestANodeIsNotReadyUntilItCanServeSomeShard` holds the other side.
