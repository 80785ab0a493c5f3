# N705: A refused transaction leaves phpredis's connection in it for good (a defect of phpredis)

## Found by
An independent tester (a model), on real processes.

## How it shows
After one `multi()`, 20 of 20 reads of a row gave `false`, each with the error "Freshet has no transactions". A new client recovers.

## Cause
Since [N18](N18.md), commands behind `MULTI` get errors. phpredis then sends neither `EXEC` nor `DISCARD`.

It does the same to Valkey 9.1. There an ACL refused one command behind `multi()`. Version 5.3.7 then gave `false`, with no error, for 3 of 3 reads of a row that it had read before, and `CLIENT LIST` showed its connection still in the transaction.

## Fix
The manual says never to call `multi()`.

## What was tried
`QUEUED` for each command, and `EXECABORT` at the end. That caused [W706](W706.md), and was undone. To answer `EXEC` with one error for each command suited phpredis against a tester's mock, but was not built or tried with other clients.

## Test
`TestAClientThatEndsNoRefusedTransactionReadsOn` is expected to fail. It sends what phpredis does.
