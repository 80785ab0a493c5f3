# H510: No `LOST` for a database that was replaced while no node ran (partly open)

## Found by
An independent tester (a model), on real processes.

## How it showed
With the nodes stopped, a database was dropped, restored without schema `freshet`, and set up again. A recorded token got the older row.

## Cause
The new set-up has a new badge. etcd's account then counted only if the server had started since, by a comparison of two machines' clocks. Otherwise its tokens passed for another store's.

## Fix
The account always counts if it is of the same servers.

To count it on any servers was tried, and brought back [UC3](UC3.md). An account of one cluster, and another that was already running, are what both a corrected `url` and such a restore leave.
In the first, the account's tokens belong to a store that lives on, and `LOST` would strip them from its sessions. That case is open, and so is a node with no etcd.

## Cost
A `url` that had named the wrong database of the right servers gives that store's tokens `LOST` once it is corrected.

## Test
Two cases of `TestANodeThatStartsJudgesByTheAccount` fail without the fix. `TestADatabaseOnOtherServersThatWereAlreadyRunningEndsTheAccountsTokens` is expected to fail.
