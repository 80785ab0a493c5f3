# Logins that fed an overload

## The problem
An independent tester (a model) put sixteen lone shards on one server with two cores. With no fault, four nodes logged in 64 times a second.
After a stall of 3 s the server never caught up, and a third to two thirds of the application's writes failed. A table of 10,000 partitions was refused for good on three busy cores.

Three loops did that:

1. A step of a probe that took 2 s was dropped. Its successor had to log in and read the catalog, which took longer.
2. Each shard was redialled by itself, also beside dials that still hung.
3. A stall ends every probe session, by its idle timeout, and starts the reserves' trials. The trials were first in the server's backlog, so they got proofs first and stood in. Their streams and surveys then added to the load.

We knew of the first two. The third showed in the server's log once those were fixed.

## What each change gained
**The machine was shared, with a load of about 200 on 32 cores.** Pairs ran side by side on different cores. Each row is on top of the last, and lists all its runs.

| Sixteen shards, a stall of 3 s | Logins a second: calm; in 25 s from the stall | Server's cores, calm | Seconds refused, of 28 | Failed writes, of 560 |
| --- | --- | --- | --- | --- |
| Before (634f4478) | 65; 126 to 143 | 1.1 to 1.2 | 21.2, 18.2, 18.1 | 237, 209, 406 |
| Slow probes finish, and two dials at most hang (6a481125) | 64; 70 to 76 | 1.2 | 17.1, 12.9 | 283, 329 |
| One redial for an address | 13; 29 to 34 | 0.5 | 9.1, 7.8, 5.7 | 30, 36, 46 |
| Sessions are set up in turns (c4c172b0) | 13; 24 to 26 | 0.5 | 3.7, 3.3, 3.0 | 23, 22, 8 |

With no nodes, the same stall failed 5 to 12 writes, and 7 in each run of the last row. **The aim of 2 s is missed, and so is that of twice as many failed writes, in two runs of three.**
A lone member's proof lasts 1.3 s, so the stall itself costs 1.7 s. The rest is the set-up of sixteen sessions, and the surveys by which nodes check the log after a lapse, each a login. Those surveys are the next thing to cut.

| 10,000 partitions, three cores | Ready after | Seconds refused, of 7; with late reads |
| --- | --- | --- |
| Before, two runs | Not in 60 s | 7 |
| Slow probes finish | 8.7 s | 0; 1.3 |
| All changes | 8.2 s | 0; 0.4 |

Failovers were compared in two pairs, at scale 0.05. An unannounced crash refused 9.7% and 9.9% before, and 9.8% twice after. A paused or cut-off primary refused nothing in either build.
Their `lost_s` was mostly the machine's own delays, from 0.2 to 3.1 in no order, so a small rise would not have shown.

## Slow or dead
| Option | Verdict |
| --- | --- |
| A timeout that doubles after each miss | Not built. It drops the session at least once, and then notices a dead one later. |
| TCP's keepalives | Not built. The kernel of a frozen server answers them, and so does a proxy. |
| Report a failure, and throw the late answer away | Not built. A sample says some things only once, such as that a lock was taken anew. |
| **Ask the server, by a new connection** | Chosen (`postgres/probe/vigil.go`). |

After 2 s the keeper is told that the member fails, as before, but the probe stays out. Where the next probe's connection would have left, a *witness* leaves, and looks for the session.
The probe is given up if the witness finds another server, no such session, or one that has long been waiting for its client. If the witness hangs too, a new session would gain nothing.
A late answer is dated by its question, like any other, so no proof changes.

That costs a dead connection one more login. A backend that hangs in the middle of a statement, on a server that is otherwise well, is left after 30 s and not after 2.
The simulator still drops a probe after its timeout, so only tests of real servers cover the witness.

## Why a shared redial is sound
A redial for database A says where a new connection to B would lead only if the server was chosen before the database was named. `url` must not be a pooler, but one that passes replication on would work, and could move B alone.
So each dial must show two things itself (`postgres/probe/direct.go`):

- **It had one socket address to try.** Among several hosts, or a name's several addresses, a login that one server refuses goes on to the next.
- **The server sees the node's own address and port.** Then the TCP connection ends at PostgreSQL, and was routed before it carried a name.

The URLs must also be equal but for the database. In all other cases, which include source NAT, Unix sockets and names with both IPv4 and IPv6, **each shard keeps dialling**, and only the first and last changes help.
A proxy that forges the client's address and port, and also routes by database, would deceive this rule.

A failure is never shared, since it may be one database's own. A dial serves only those who asked for one no earlier than it left, and a strict read asks for one after itself.
The flaws `any-route` and `early-dial` remove those rules. A database that refuses new logins no longer stops its shard while a neighbour's dial shows that the address has not moved.

Keepers with a shared address ask at common multiples of 0.4 s. We first did that for all shards, which makes a node dial all its servers in one burst and gains nothing.
In the simulator's promotions behind one address, 500 seeds had 678 needless alarms with common instants and 572 without, in 27 and 19 seeds. The first 100 of them were over that test's budget. We did not find out whether that is more than chance.

## Limits
Witnesses aside, at most two redials hang on an address, or three if two are one database's. One would do if none were ever lost. A URL that is refused waits for up to 1 s, with jitter, and one that hung lets its neighbours go first.
Two databases whose logins both hang can still hold up the others' redials.

A node sets up four probe sessions at an address at once, or two for keepers that are not their shard's first, in the order of rank (`postgres/probe/turns.go`). A turn ends 1 s after its login at the latest.
The turn covers the whole first probe, since a limit on the login alone would not order the work that follows it. Streams, surveys and fills take no turn.
The sixteen shards were ready after 2.2 to 3.0 s, and after 2.0 to 3.0 before. Many shards on one distant server will start later, which we did not measure.
