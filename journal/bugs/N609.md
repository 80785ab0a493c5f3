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

## Test
`TestThreadsOfRedisPyGetTheirOwnRowsByGetMany`, in `test/clients`. `TestThreadsOfRedisPyGetTheirOwnRowsByAPipeline` is expected to fail.

In one run of CI the pipeline's script never ended, and used a whole core, so a thread was presumably spinning inside redis-py. The script now leaves such a thread after 30 s. Under `get_many` that fails the test.
