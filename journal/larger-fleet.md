# One node of the larger fleet

**Problem.** A larger user has 128 shards, 300 million active rows, 10 million reads and 200,000 writes a second, and 5,000 application processes, on 32 nodes with two copies.
After a clean restart of all nodes, 95% should be absorbed within a minute. By a sum, the origin limit needs at least 6.5 minutes to refill that much.

## The benchmark
[The tenfold rig](tenfold.md) runs one whole node of 8 cores among 31 hollow ones. It now has passwords, TLS, a `data_dir`, scouts for its synthetic store, and the stages `crowd` and `restart`.

    openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem -subj /O=bench -addext subjectAltName=IP:127.0.0.1
    go run ./internal/lab/tenfold -cores 8 -threads 3 -nodes 32 -copies 2 -shards 128 -rows 300000000 -changes 200000 -misses 100000 -origin-limit 982 \
      -reads 312500 -clients 5000 -memory 24GiB -save-rows -cold-disk -passwords -cert $PWD/cert.pem -key $PWD/key.pem -stages reads,crowd,restart

Hollow nodes hold no rows, so the whole one can copy none, as if all had restarted. They do not refill either, so the limit of 982 is the cold reads' 781 and a sixteenth of the rest.
Their keepers stay up, which spares the node [the second or so](full-restart.md) that keepers take to start. `-cold-disk` syncs the files and drops them from the page cache, as a reboot would.

The runs had priority on 16 cores of a crowded machine. The node's share of the slots depends on the order of joining. No answer was wrong.

| One run each | RSA; files in the page cache | ECDSA; on the disk | RSA; on the disk; `-rows 360000000` |
| --- | --- | --- | --- |
| Rows, where a true share is 18.75 million | 17.3 | 14.1 | 17.9 |
| Resident; saved, GiB and GB | 12.3; 11.7 | 10.0; 9.5 | 12.6; 12.1 |
| Cores at 312,000 reads a second | 2.26 | 2.14 | 2.83 |
| Hits' p99, of those sent on time, ms; oldest horizon, s | 5.2; 0.29 | 6.7; 0.31 | 5.5; 0.41 |
| 5,000 clients connect: to an idle node; under load, s | 2.4; 3.1 | 1.4; 2.0 | 2.2; 6.4 |
| Meanwhile: reads refused; oldest horizon, s; hits' p99, ms | 0; 0.38; none | 0; 0.34; none | 0; 0.93; 19 |
| From `SIGTERM` to the exit; the save's part, s | 13.2; not noted | 6.0; 4.6 | 15.7; 14.2 |
| From the start: all clients connected; rows loaded, s | 4.8; not noted | 3.2; 7.9 | 4.3; 13.5 |
| **From the start to 95% answered from memory, s** | **21.4** | **8.6** | **14.0** |
| Seconds of reads refused once the clients had connected | 4.7 | 0.6 | 1.1 |

The clients' own handshakes share five cores with the hollow nodes, so the times to connect are upper bounds. In the first two runs they also held up the threads that time reads, which therefore have no p99 for the crowd.
The first run shared the machine with another of the same size. No run had the node start without its rows.

The release (d40e8738) ran three more times, with RSA and the files on the disk, on a virtual machine of its own whose host was busy. No answer was wrong, and none was refused before the stop.

| | Runs |
| --- | --- |
| Rows, in millions | 15.0, 16.1, 13.5 |
| Cores at 312,000 reads a second; hits' p99, ms | 4.0, 4.3, 4.0; 2.8, 3.0, 2.3 |
| 5,000 more clients connect, s; hits' p99 meanwhile, ms | 2.7, 2.5, 2.7; 30, 29, 43 |
| From `SIGTERM` to the exit, s | 18.7, 7.6, 7.1 |
| **From the start to 95% answered from memory, s** | **23.9, 24.8, 18.4** |
| Seconds of reads refused once the clients had connected | 6.1, 5.9, 3.7 |

The cores and the restart are worse than above. The machine was another, and the two commits were not run in turn, so we cannot say why.

## What gives way first
1. **The age of the saved rows.** Writes fall on the rows that are read most. By a sum, 16 s from the save's start to the catch-up make 1% of the rows stale, and those have 34% of the reads. They come back only at the origin limit.
   So the stop counts as much as the load. The save used one core, at 0.7 GB/s, which would be 17 s here (a sum). It [now uses six](full-restart.md#the-rows-at-the-real-size), and wrote 9.5 GB at 2.1 GB/s, but 12 GB at only 0.85.
   We suspect the kernel's limit on unwritten pages, and did not check. So expect the disk's speed: below 200 MB/s the stop's 60 s end first, and the older files stay.
2. **Logins.** When all start together, each node tried its login at every member, which is 12,288 logins, and the first to return kept all 128 shards (sums). Both [are fixed](full-restart.md#what-each-change-gained).
3. **Handshakes.** 5,000 take 8.5 s of CPU with an RSA key, of which the signatures are 6.7. An ECDSA key brought the node from 3.9 cores to 2.6 in those 4 s.
4. **Uneven slots.** Of 32 nodes with two copies, the busiest holds 17 to 22% more slots than the mean, so `memory` must allow for 23 million rows. Released clients compute the placement, so it was left alone.

**A crash of all nodes misses the minute.** Their files are then 8 minutes old on average. By sums, 21% of the rows have changed, with 72% of the reads, and take about two minutes to refill.
To save only what has changed would write 9 MB/s here, and could be done every 30 s. It was not built.
