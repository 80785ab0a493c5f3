# H2: Go clients and dead nodes used up a replica's connections

## Found by
An independent tester (a model).

## How it showed
100 processes with `DatabaseURL` locked other roles out. A dead node's connections were open 20 minutes later.

## Cause
Filling clients' connections had no total limit, and a node's sessions no timeout.

## Fix
Commit 8e69c2d fixed it. Clients open no connection, and the member ends a fill session that falls silent.

## Cost
Nodes make all fills.

## Test
`TestTheClientImportsNoneOfTheServer`, and the tests in test/e2e/frozen_test.go. They were not run against the old code.
