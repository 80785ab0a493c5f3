# A starved node's proofs can lapse once in a cold start

**Open.** No answer is wrong: that node's reads are filled, refused, or go to another holder.

A keeper stops sending other nodes' fills to a holder only when a poll says that it is backlogged ([cold-start.md](../cold-start.md)).
What was sent until then lies in the sockets, ahead of the feed. With about 1% of a core, a node's horizon was once 2 to 6 s old in three runs of six, and then recovered.

The likely fix is a window, as the feed has: polls name the last result taken, and the keeper bounds the copies that are out.
