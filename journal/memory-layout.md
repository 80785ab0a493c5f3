# Memory layout

## Problem

A node holds millions of rows of a few hundred bytes and rewrites thousands a second. The byte
limit must be hard, a hit must cost few cache misses, and the collector must not pay for the rows.

## Options

One core of a shared Xeon virtual machine, 1 million keys of 400 bytes, a lookup plus a copy of the
row. `go test ./internal/store -run xxx -bench . -cpu 1`. Single runs; they vary by about 20%.

| Layout | Uniform | Zipf 1.01 | One collection |
| --- | --- | --- | --- |
| Go map of pointers, with no eviction or counters (`BenchmarkMapHit`) | 484 ns | 274 ns | 259 ms of CPU |
| Flat index over mapped arenas | 441 ns | 259 ns | nothing to scan |
| The same, 64 keys prefetched, 2 lines of each | 375 ns | 228 ns | |
| The same, 8 lines of each | 221 ns | 195 ns | |
| Huge pages, no prefetch | 326 ns | 198 ns | |
| **Huge pages, 64 keys prefetched, 8 lines** | **193 ns** | **163 ns** | |

These prefetched with loads. [hit-path](hit-path.md) has what replaced them.

## Choice

- **Mapped memory, not `[]byte` on the heap.** A pointer-free slice is not scanned, but it counts
  towards the collector's target, so the process could grow to twice the limit.
- **Partitions of 8 MB.** That fits the largest row and gives a cell of 32 bits room for an offset
  and a 10-bit tag. It also bounds a pause: the index is rebuilt one partition at a time.
- **A queue with one gap, not size classes.** Rows change size, and classes strand memory when the
  mix changes. Here one sweep both evicts and squeezes out dead space, and the order in memory is
  the eviction order, so entries need no links. A write takes about 0.9 µs, with a 99.99th
  percentile of 33 µs. The slowest of a million took 0.1 to 6.8 ms.
- **48 bytes of header, up to 3 of padding and 6 to 12 of index** for each entry. The table of
  recent misses is a fixed 0.8% of the limit.
- **Probation and credits, after S3-FIFO.** With room for a tenth of the keys, Zipf 1.01 hits 82.4%
  of the time, and 78.7% while a scan adds one cold read for each ordinary one.
- **A read-write lock for each partition.** One key read from 32 cores gives 11 million reads a
  second in all, against 20 million from one core. That is twenty times the target for a hot key,
  and readers get the row in place, which a sequence lock would not allow.

## Wrong guesses

- The flat table alone is hardly faster than a Go map. The gain comes from what it allows:
  prefetching and huge pages.
- The table of misses first had one note in each cell. Two keys that shared a cell displaced each
  other for ever, and only 1,027 of 1,700 keys of a new working set got in. It now has sets of four.
