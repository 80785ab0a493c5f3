# Where a fill goes

## The problem

Every fill went to every holder. In a warm cache most fills are of rows that one reader wants once, and storing them took up to a quarter of a node at ten times Tramline.
On separate machines with full links it fed a collapse: a late feed made every read a miss of a row that all nodes held, and each such fill went to nineteen of them.

But a fill that goes only to its asker is read again when another node wants it. And when a dead node was removed, its successors read its rows from the origin while their second copies sat in memory.

## Options

| Who knows that a peer has the row | A row that nobody holds pays | Why not, or why |
| --- | --- | --- |
| Nobody: always ask a home | A round trip | [Built before](copies.md). It doubled a miss's messages, and needed a rule for when to stop asking. |
| The home, which passes the want on | A hop, and a dead home's timeout | Not built. |
| The keeper, which holds every first fill | Nothing | A new keeper has none of them, so a rolling restart loses them. Not built. |
| The guard, in a filter | Nothing | The same. Not built. |
| **Each node, from a hint** | Nothing | The guard sends the key in place of the row. The table of misses already had a note for each such key. |

A node asks a home if it has had a hint, has evicted the row, or has yet to copy the slot. It waits 3 ms and three round trips, and not at all for a home that has left an earlier request unanswered.
A copy answers no read: it is stored if it passes the fence, and the read is then a hit by the node's own proofs. So there is no second door, and no horizon to carry between clocks.

| A fill of | Goes to its askers, and |
| --- | --- |
| A row that its asker holds, while only that node's feed is late | Nobody |
| A row's first read, while permits are plentiful or in the background | Two homes |
| Any other | The first home, and every holder whose link is not congested |

The second node that wants a hinted row has its home spread it to all. Otherwise each of twenty nodes would wait once for each row of the active set's tail, by arithmetic 3.5% of Tramline's reads for minutes.
With under five copies every holder gets every fill, as before.

## What each part gains

All on a machine with three to eight times more work than processors, so counts are better than times.

| Change | Measured by | Before | After |
| --- | --- | --- | --- |
| Asking a home while a slot is cold | `tramline-large.yaml` at scale 0.1 on two copies: absorbed in the 2 s around a dead node's removal, and just before. One run each. | 97.5%; 99.0% | 98.8%; 98.8% |
| Hints | `tenfold -keeper=false -changes 100000 -misses 100000 -rows 1000000`: fills received a second, in two pairs | 80,400, 80,300 | 25,200, 25,200 |
| | The cores that those misses add, the node's own 5,000 a second included | 0.55, 0.63 | 0.46, 0.43 |
| | Of the first pair, receiving from peers, by the profile | 0.32 | 0.17 |
| No allocation, and the note fetched early | `BenchmarkOthersFills`, µs to encode, decode and store a fill | 2.92, 3.01, 3.40 | 2.56, 2.66, 2.81 |
| All of it, where it should change nothing | `tramline.yaml` at scale 0.1 on eight full copies, three pairs: absorbed, % | 98.96, 98.96, 98.88 | 98.97, 98.96, 98.88 |
| | Seconds to 95% | 13, 14, 14 | 13, 14, 14 |
| | Nodes' CPU time, s | 36.7, 39.0, 37.9 | 37.4, 39.5, 38.7 |

So hints save two thirds of the rows on the wire at twenty nodes, and about a tenth of the node's CPU time, where a quarter was hoped for. At eight nodes and a tenth of the rate they save none, and cost 2%.
The rig is unkind to them: its hollow homes have no row to give, so a repeated key costs the whole node two requests and then a fill.

**A fill that every node must have still costs 6.9 to 7.8 µs in the rig, where the aim was 3.** That figure includes the node's own misses. By the profile, storing takes 3.7 and reading and decoding about 1.
A quarter of the storing is the copy into new pages. Faulting those in ahead would hold a partition's lock against hits, and was not tried.

## Wrong guesses

- **Asking both homes at once** needs no timer for a dead one, but sends each row twice just when links are full. They are now asked in turn.
- **That a fill of a row which its asker holds need never go to others,** since the result lingers at the guard. With the stream itself 8 s late on eight simulated nodes, that sent 60% fewer rows, but three times as many reads waited,
  and under a tight limit 5% more were refused. So a late stream's fills still go to every holder that keeps up.
- **A fixed 3 ms** for a home that has never been asked sent up to a tenth of a simulated test's rows to the origin at 2 ms each way. The keepers' round trip now stands in until it has been measured.

## Limits

- A node has four notes for each KB of memory, in sets of four. A hint that is pushed out costs one origin read.
- Both homes may be in one zone, whose loss then takes the rows that were read only once.
- A new holder copies a slot from one other. It lacks what that one had evicted, which was 2% of the rows in a simulated cluster that was nearly full.
- On congested links these rules at first kept a tier cold. [Full links](full-links.md) has the longer waits that mend that.
