# What a read costs the application

## The problem

At `baseline/forty-apps.yaml`, local reads gave 2.9 times Valkey's reads per core by callback, and 1.5 by blocking `Get`. The targets are 3 and 2.5.
A profile had found under half of the library's time ([flat-record](flat-record.md)).

These runs are a quarter of that shape, on six processors of a busy machine: one shard of 60,000 rows, one node, and ten applications, with `--procs 2 --tick 1ms`.

## Where it goes

Microseconds for each read, by `perf` over all applications, in one run each, before any change:

| | `null` | Callback | `null-blocking` | Blocking `Get` |
| --- | --- | --- | --- | --- |
| Finding, judging and copying the row, or making one up | 0.56 | 1.47 | 1.71 | 2.40 |
| The calls around that | | 0.41 | | 0.24 |
| Commits | 0.39 | 1.27 | 0.48 | 1.18 |
| Misses, pings and reports of hits | | 0.16 | | 0.18 |
| The bench hands sessions to other processes | | 0.22 | | 0.17 |
| The bench wakes its goroutines, and Go's scheduler | 6.2 | 6.0 | 12.9 | 10.7 |
| The rest: generator, checker, writes and collector | 4.9 | 4.6 | 5.0 | 4.8 |

So `Get` costs under 1 µs more than a callback, for allocating its row. The other 4.7 µs is the bench's handing each call to a goroutine, which costs as much with no cache.

**Wrong guess: 8% of reads go by socket, as whole multi-gets.** This workload has none, and a multi-get sends only the keys that it lacks. With four nodes at scales 0.2 and 0.6, over 99.9% were local after 14 s.
Most of the rest met a partition in mid-write. The 92% of [scale](scale.md) is from another workload, with faults. We did not run scale 1.

## Corrections to the measure

None of these saves a user anything.

- Every blocking client is set against `null-blocking`, and any peer can be run that way. The table keeps the old figure too.
- Every system's generators hand sessions round. Only Freshet's did: 0.2 µs a read.
- The bench commits by `Session.Write`, as the manual teaches. `Commit`'s [stand-in](write-owns-the-transaction.md) takes 70 µs with cold caches, which was 0.45 µs a read. Travelling sessions and bulk writes still use it.

One error remains, in Freshet's favour: `null` makes up each row, and that is subtracted from every library. The last column adds it back, for Valkey too.

| Three rounds in turn | Library, µs a read | Reads per core over `valkey-local`'s | With `null`'s rows added back |
| --- | --- | --- | --- |
| `valkey-local`, by callback | 8.7, 9.8, 10.5 | | |
| Callback, before | 1.0, 3.3, 3.0 | 6.3, 3.4, 3.5 | |
| Callback, now | 2.0, 3.3, 1.8 | 4.4, 3.0, 5.2 | 3.8, 2.8, 4.5 |
| Blocking, less `null` | 5.7, 5.8, 8.7 | 1.9, 2.0, 1.5 | |
| Blocking, less `null-blocking` | 1.5, 2.7, 0.5 | 5.0, 3.8, 8.8 | 3.1, 2.7, 4.5 |

The noise is larger than all the changes together, and one node has no feed to send, so this shape flatters Freshet.
In three earlier rounds the processors were overloaded, and callbacks gave 1.7, 1.5 and 4.1: Valkey's client then wakes less often. Two of those blocking runs fell behind.

## Attempts at the library

To see changes this small, each application drew each of the first four anew every half second, for 100 s. The gains are a regression of its CPU time on the draws, within ±0.03.
With draws made up afterwards, the same regression gave -0.01 to 0.04.

| Change | Saves, µs a read | Verdict |
| --- | --- | --- |
| A short commit is written by its caller, with no goroutine | 0.10 | **Kept** |
| No look at the stack's depth | 0.10 | **Kept,** unless another sampled callback is running |
| Connections are looked at every 250 ms rather than 50 | 0.11 | No: a dead node would be noticed later |
| No hits are reported, which bounds any cheaper way to do it | 0.10 | No: eviction needs them |
| Huge pages under each shared partition's index and first 4 MB, from the start | About 0.25, by `perf` in three pairs | No: 96 MB for 39 MB of rows, and a full node has them already |

The last three were one-line switches, and were not committed. What is left of a hit is mostly two misses in memory, for the index and the row.
Reusing `Commit`'s stand-in was not built, since the usual deferred `Rollback` closes it.

## Every kind of call

`scripts/with-peers go -C baseline test ./calls -bench . -benchtime 0.2s -cpu 2` has one real node, one Valkey with the same values, and 16 callers with skewed keys.
Cells are µs of CPU time for a key, the client's and then the server's. They are medians of three runs on a busy machine, so differences under a third are noise.
Multi-gets have 16 keys, a session is resumed from a token for each read, and the Redis client is rueidis.

| | 100B | 1KB | 8KB | 64KB | 8KB-prose | list-of-5 | list-of-100 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `local-Get` | 0.4 | 1.0 | 4.1 | 16 | 3.5 | 0.9 | 4.5 |
| `local-GetMany` | 0.4 | 1.0 | 4.1 | 16 | 3.0 | 1.0 | 3.9 |
| `local-session` | 1.4 | 1.9 | 5.3 | 17 | 4.6 | 1.7 | 4.8 |
| `socket-Get` | 3.6; 2.8 | 4.8; 2.8 | 9.3; 5.4 | 34; 28 | 8.3; 5.4 | 5.2; 2.7 | 12; 7.0 |
| `socket-GetMany` | 0.8; 0.6 | 1.5; 0.9 | 6.7; 4.4 | 28; 36 | 6.1; 5.4 | 1.5; 0.9 | 8.5; 6.8 |
| `socket-session` | 4.0; 2.8 | 6.1; 3.1 | 10; 6.1 | 38; 37 | 12; 6.8 | 5.2; 2.9 | 11; 7.9 |
| `node-GET` | 7.4; 5.3 | 8.4; 6.3 | 13; 7.8 | 44; 30 | 12; 7.8 | 5.5; 5.0 | 14; 9.9 |
| `valkey-GET` | 7.7; 5.0 | 9.2; 5.5 | 16; 9.1 | 43; 23 | 12; 7.9 | 11; 6.0 | 16; 11 |
| `node-MGET` | 0.9; 0.6 | 1.7; 1.2 | 6.3; 4.6 | 35; 33 | 6.4; 5.8 | 1.8; 1.0 | 8.0; 6.9 |
| `valkey-MGET` | 0.9; 0.7 | 1.6; 1.3 | 6.0; 5.3 | 40; 21 | 7.1; 5.7 | 1.5; 1.0 | 9.4; 8.9 |
| `Decode` | 0.8 | 1.4 | 4.6 | 21 | 11 | 8.9 | 166 |
| `json.Unmarshal` | 1.9 | 10 | 68 | 462 | 78 | 15 | 227 |

| The worst gaps | Cause | Before | After |
| --- | --- | --- | --- |
| `Decode` of 8 KB of prose was no faster than `json.Unmarshal` | One escape sent the whole string through that package. It now copies the stretches between escapes. | 95, 71, 79 | 11, 13, 11 |
| `MGET` of 64 KB rows cost the node over four times what it cost Valkey | Whenever the socket had taken half of a reply, the rest moved to a new buffer. It now stays while under an eighth of the pool is in use. | 78, 74, 77 | 31, 33, 41 |

That `MGET` still costs 1.6 times Valkey's, and we did not profile the rest. `DecodeList` takes over 30 times as long as the local read of a long list: a quarter of that is looking up columns' names, and a fifth finding where values end.
