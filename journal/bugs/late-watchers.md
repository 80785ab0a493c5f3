# late-watchers: A few of a million watchers were told late (open)

## Found by
`freshet bench workloads/watches.yaml --shards 4 --nodes 3 --copies all --apps 8`, in one run of six at 06c96068 on an idle machine, and in two of five earlier ones on a crowded one.

## How it showed
During warm-up, 26 watchers had neither a write nor `ErrNotCurrent` 2 s after its acknowledgement. The five examples were found within a millisecond of each other.

## Cause
Not established. The run was that machine's first, when its host had yet to back the memory, so the application may have been stalled. A stalled process does hear late, but the bench does not record stalls, so it cannot tell that from a fault of the client.

## The other five runs
They passed. A node took 0.66 to 0.70 cores, against a target of 0.5. Wake-ups had a p50 of 10 to 11 ms and a p99 of 23 to 35. A node's death added no origin read, and no watch was out of date 1.1 s after it.
