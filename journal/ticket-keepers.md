# What keepers supply for tickets

## Problem
A node meets and judges a [ticket](tickets.md) by four things that only a primary knows: its notes of earlier runs, a snapshot, the ids of commits, and pages of statuses.
No node may ask PostgreSQL itself, and release 0.5's keepers supply none of them. `protocol/ticket.go` has the fields.

## Choices

| Question | Choice | Not chosen |
| --- | --- | --- |
| How does a node know what its keeper supplies? | Each report says so, with four values. Zero is a keeper of 0.5. | Inferring it from empty notes, which would call every old ticket lost. |
| When are notes read? | With the catalog. Only those of ended runs are sent, so they never change in between, and a stamp names them. | With each probe: `ticket_notes()` reads some hundred sequences. |
| What does the snapshot cost? | Nothing. The probe already read it, and the flush position after it. Its first id now keeps its epoch, which widens the others. | Replicas' snapshots. They add a statement to most probes, and help only while the primary is dead. |
| Which epoch has a listed commit? | That of the keeper's facts. A commit from before those were seen is left out, and a snapshot meets its ticket. | Sending the present epoch for all, which is too high for a commit just before a move. |
| Who reads a page? | The primary's next probe, once the guard has paid one read. The answer then names the run, and a new connection drops the cache. | A connection of its own costs a login, and needs its own check of the server. The price of ours is a late probe, so there are at most ten a second. |
| How does a removed shard's account get pages? | A probe that finds the shard without buckets reads two for each ended run, unpaid, since such a shard has no fills. | Asking afterwards, which would race with the removal. |
| How does a read wait for a pending ticket? | Its poll names the id. The keeper probes the stream's source alone, and starts a round only if the commit is not there. | A round for each read: three probes in place of one. |

A removed shard's ticket gets a needless alarm if its run ended while a transaction had been open for over 32,768 others.

The simulator's tickets had ids of their own. They now come from the one counter that all its transactions use, which wraps around within each seed.
