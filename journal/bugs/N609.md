# N609: With the manual's settings, threads of redis-py got each other's rows (a defect of redis-py)

## Found by
An independent tester (a model).

## How it showed
Threads shared a client with one seed and `dynamic_startup_nodes=False`, and some called `mget_nonatomic`. When the seed was killed, 112 to 328 reads of each run got another key's row.

## Cause
If a pipeline of redis-py 7.4 cannot connect, it releases its connections and asks the seeds for a new map. If that fails too it releases them again, though another thread may have taken one.
The setting, which [J207](J207.md) had put in the manual, leaves it with no live seed. Each node's reply is right. Against Valkey 9.1, the same script got wrong rows in 9 of 9 runs.

## Fix
The manual now advises `FCALL_RO get_many`, and warns of pipelines. No node can mend it, since it cannot see that two threads share a socket.

## Cost
One node answers all keys of a call, and forwards those that it lacks.

## The hang
In one run of CI the script never ended, and used a whole core. It then left such a thread and exited with 0, which hid the hang from the test.
The hang has the same cause, and showed against Valkey in 1 of 100 runs, with a thread spinning in the `recv` of redis-py's `can_read`:

1. Two threads take the connection that was released twice. Each sets its socket's timeout to 0, to look for stray data.
2. One calls `recv`, which therefore does not poll. The other sets the timeout back to 1.5 s.
3. `recv` fails with `EAGAIN`. Since the socket now has a timeout, CPython tries again, until data comes.

Two threads that call `can_read(0)` on one idle socket, with no server at all, spun so at the eleventh try.

## Test
`TestThreadsOfRedisPyGetTheirOwnRowsAndEndInTheManualsSafeWays`, in `test/clients`, fails on a wrong row or a hang, under `get_many` or with a client for each thread.
`TestThreadsOfRedisPyCanShareAPipelineToValkey` is expected to fail.
