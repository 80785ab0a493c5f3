# watch-crowd: a crowd of watchers was told late

## Found by
An independent tester (a model).

## How it showed
One process watched 1,000 keys many times over, and its only node was frozen. With 20,000 Python tasks, 12,014 heard over 2 s after the freeze in one try of four (the last at 2.18 s).
With 400,000 goroutines, 1 and 32 did in two tries of four (2.25 s). The processes were running, with priority on 16 cores.

## Cause
Telling takes time: about 1.5 µs a watcher in Go, 2 in Node.js, 18 for a Python task and 65 for a thread. A lease left 0.2 s for all of them.
The Go client ended its leases sooner for each watch, but by at most 0.25 s, and the packages not at all.

## Fix
Every client ends its leases sooner by 3 µs a watch in Go (5 in Node.js, 25 for a Python task, 100 for a thread), with no cap. It takes only as many watches as make 0.75 s (0.5 in Node.js, where 240,000 did not all become current), since leases would otherwise end before they were renewed. One more fails as overloaded.

That alone left up to 26,000 of 29,900 Python tasks late, since each wake-up was a system call under the watcher's lock. A loop's watchers now share one.
In four freezes each, none was late of 250,000 goroutines (the last at 0.97 s), 29,900 tasks (1.46 s) or 5,000 threads (1.54 s).

The packages also wait longer each time that a node turns a watch away, as the Go client does. A full node had them send all such watches ten times a second.

## Cost
A client with a crowd notices a silent node sooner, and so also reports a shorter hiccup. A loop that is busy, paused or starved still hears late, and the manual now says so beside the promise.

## Test
`TestALeaseLeavesTimeToTellTheLargestCrowd`, and the tests of a crowd in each package's rules of watches.
