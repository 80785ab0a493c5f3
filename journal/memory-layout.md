# Memory layout

## Problem

A node holds millions of rows of a few hundred bytes and rewrites thousands a second. The byte
limit must be hard, a hit must cost few cache misses, and the collector must not pay for the rows.

## Options

One core of a shared Xeon virtual machine, 1 million keys of 400 bytes, a lookup plus a copy of the
row. `go test ./internal/cache/memory -run xxx -bench . -cpu 1`. Single runs; they vary by about 20%.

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

## The whole process

The choices above met the target of 64 bytes for an entry only in the store's own count. Three of them
changed (`cb5267c`, `bbd1322`):

- **The header is 30 bytes.** An upper bound that differs from the lower adds 8, and so does a fill's
  instant. A streamed row has neither. Giving it one later rewrites the record.
- **Pages start small, and are merged once full.** A partition used to claim huge pages ahead of its
  head, and both its ends stayed small. Now the main arena starts on a 2 MB boundary, and one goroutine
  merges each 2 MB behind the head with `MADV_COLLAPSE`, resting 19 times as long as it works. A
  partition that evicts is merged whole. Kernels before 6.1 merge in their own time.
- **Partitions are up to 16 MB**, which is as far as a cell can point, so fewer rows lie in the last,
  small-paged stretch.

Anonymous resident bytes for each row, from `test/hitcost/run` on an EPYC virtual machine:

| Rows, and the limit | Before (`6b06c55`) | After | Valkey | memcached |
| --- | --- | --- | --- | --- |
| 3 million in 1,536 MB, beyond 412 of key and row | 101, 103, 105 | 66, 67, 69, 70 | 87 | 75 |
| A million of 400 bytes in 1,024 MB, in all | 755 to 992 | 501 to 517 | 508 | 491 |
| A million of 50 bytes, in all, one run | 274 | 152 | 104 | 161 |
| 100,000 of 4 KB, in all, two runs | 7,155, 7,592 | 4,474, 4,825 | 4,406, 4,475 | 4,607 |

So **the process still misses 64**. In a fifth run, which took 72, Go's heap and its bookkeeping were about 50 MB, or 17 bytes a row.
Of 11 MB that stayed live, 6 were the compiled patterns for names in `config`. Without them one run took 69, so that gain is within the noise.
We took these rows for streamed ones, but the node's counters show a fill for each: bulk commits admit nothing. A streamed row is 8 bytes smaller.
None of these runs rewrote rows. Rows that grow leave dead space, and an arena
may reach twice its live size, within the limit, before it squeezes that out.

The layouts below were compared inside one node, [in turns of 10 ms](hit-path.md#a-lookup-reuses-its-prefetch),
at depth 64 with a million rows (`128df55`, `d7b229f`).

| Layout | Time for a hit, against 8 MB merged once full |
| --- | --- |
| No huge pages | 3 to 6% more |
| **16 MB, merged once full** | **3 to 7% less** |
| 32 MB, merged once full | 4 to 7% less |
| 8 MB, with every row in a huge page from its first touch | 7 to 14% less, for up to 2 MB more in each partition |
| 8 MB, with the index in a huge page | 4 to 5% less, for 2 MB more in each partition |

The price of 16 MB is the pause when an index grows. In three runs with rows of 400 bytes the slowest
write took 1.9 to 2.1 ms, against 0.8 to 1.0. With rows of 50 bytes it took 2.8 to 5.0 ms, against 2.2
to 2.3 and once 15.6. While pages are being merged, an occasional write also takes about 1 ms. But first
touches no longer stall: `BenchmarkGrowth` spent 0 to 0.5 ms in calls of over 1 ms, against 18 to 38.

## Wrong guesses

- The flat table alone is hardly faster than a Go map. The gain comes from what it allows:
  prefetching and huge pages.
- The table of misses first had one note in each cell. Two keys that shared a cell displaced each
  other for ever, and only 1,027 of 1,700 keys of a new working set got in. It now has sets of four.
