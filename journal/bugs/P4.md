# P4: a cold start with too little CPU answered nothing

## Found by
An independent tester (a model).

## How it showed
16 shards at 100,000 reads a second, on seven cores shared with the store, answered nothing for 10 to 16 s. Proofs starved.

## Cause
Nodes took on every miss that the origin limit allowed, whether or not they had the processor time to fill it.

## Fix
In 8e69c2d: a node's gates refuse the misses that it cannot fill in time. See [overload](../overload.md), which has the runs on six cores. Those were not repeated on later code.

That work left one cold start, of `baseline/forty-apps.yaml`, in which [the feed fell behind](../local-reads.md#a-cold-start-at-forty-applications). It used the `local` and `copies` settings, which are gone.
At 3252a68, on 32 idle cores, `freshet bench baseline/forty-apps.yaml --apps 40 --procs 16 --tick 1ms` refused at most 0.01% of reads in the 2 s up to its fifth second, and none after that, in three runs of three.
Where the feed had waited was never traced.

## Cost
Excess misses are refused at once.

## Test
The gate's tests in `internal/cache`, and `workloads/faults/cold-short-of-cpu.yaml`, which CI does not run. They came with the fix, and were not seen to fail apart from it.
