# V809: a watch that went on after a fork was silent for ever

## Found by
An independent tester (a model).

## How it showed
A worker went on with its parent's loop, and heard of no write.

## Cause
It waited for the parent's thread, which a fork does not copy.

## Fix
[One rule](../python-ownership.md): a watch whose watcher has retired begins again on this process's, from the token of its last row.

## Cost
The watch yields `NotCurrentError` and then its row again.

## Test
`test_a_process_gets_its_own_replies`, with `forked_watch`.
