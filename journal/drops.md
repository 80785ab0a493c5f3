# Dropping a table's entries

## The problem

At `c2c423e` a node could drop only a whole shard, and did so for any change of the catalog, with no log line. The shard then
needs about 12 s of its origin limit to recover. And nothing could clear an entry that was wrong. After a bug had planted
150 wrong rows, 141 were left after `bypass on` and `off`, and 134 after a rolling restart, because nodes warm from each other.
The monitor mended one a second.

## One cutoff for each table

A node never visits entries to drop them. It keeps a *cutoff*, which a hit compares with its entry, for the shard and for each
table that has ever lost entries. A table has a second one for its absences alone, since a `REINDEX` or an attached partition
changes no row that was found.

| Part | Drops | Raised by |
| --- | --- | --- |
| The oldest generation that counts | All that was stored until now | A new version of the table; a drop |
| The floor | The tracking of whatever is older than a position, also if it arrives later | The same, and a commit that names the table instead of keys |
| A horizon that does not count | A proof that was made under another catalog | A new version of the table |

A hit finds its table by the key's prefix, in a list that is usually empty. A table number in each entry would have made
its header 32 bytes instead of 30, and was not needed.

**"Keep nothing until told" needs no state.** While the stream may miss a table's keys, the first plan was a flag that the keeper
sets and later clears. But two keepers do not learn at the same time that the old writers have ended, and a node may change
keepers in between. So each piece of feed that may be incomplete names the table at its own end. That raises the floor each
time, and is right whichever keeper sends the next piece. Meanwhile a fill is good for its own horizon of under 2 s.

## Telling every node

| Option | Why not, or why |
| --- | --- |
| A counter in etcd | A mismatch would not spread while etcd is down. An etcd that restarts empty or is restored turns the counter back. A node whose watch stalls goes on serving. |
| One message to each node | A node that is paused or cut off misses it, and then warms the others. |
| **A counter in polls and reports** | Nodes repeat the highest that they know to the keepers, and keepers to the nodes. A node cannot get a new horizon without it, so the 2 s bound covers drops too. It is forgotten only when every node that had old entries is gone. |

A floor alone does not stop a sibling. A copy is passed on as of its sender's applied position, so a wrong row from long ago
looks new. Each copy therefore carries the counter that its sender knew. The floor is still raised, to the keepers' newest
position, for wrong rows that are yet to come from their logs.

## Mismatches must not loop

If the stream is what is wrong, a drop ends nothing, and each one costs the origin 12 s. So a second confirmed mismatch within an
hour drops once more and ends the storing of that table's streamed rows. From then on every entry is a fill, and further
mismatches drop nothing. Nodes that find the same fault together count once, since a suspect remembers the counter from when it was found.

A mismatch is confirmed when a second fill, from another member if there is one, returns what the first did. If they differ,
either the row changed in between or a member is at fault, and only the one entry goes. The hour was chosen, not measured.

`TestWrongEntriesAreClearedFromEveryNode` plants 150 wrong rows on three nodes. None is left after `freshet drop`, after
`bypass off`, or after the monitor's first find, and another table's entry stays.

## Bypass

Bypass answers every read by a fill, which rules out a wrong entry whatever its cause. It is off because a shard's limit is a
small part of its reads: in the model of [lag.md](lag.md), plain bypass refused 73% of them. Use it when wrong answers go on after a drop. It is
no way round a missing proof, since a fill from a member that may have been deposed proves nothing.
