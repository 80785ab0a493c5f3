# silent-writer: A primary that takes writes out of the keepers' reach passes for dead (assumed)

## Found by
The simulator: seeds 169 and 477 of `TestBeliefs` (the reinstated primary), and at e8218b0 seed 17083162 of `TestRandomPromotions` and 17130681 of `TestRandomFaultsWithFullCopies`. All four shards were asynchronous.

## Going back to a deposed primary
1. A freezes. B is promoted, named, and takes writes.
2. A wakes, and the operator goes back to it. B runs on.
3. A acknowledges a write, and then answers a keeper. A strict read returns B's row.

**That was a bug.** The manual promised a refusal once an old primary answers with a commit that the new one lacks, and 127bfb3 gave one.
88a684a had exempted commits from before the first answer, to save [about 1 s of reads](../zones.md) when a frozen zone returns. A keeper cannot tell that return from this history, so the exemption is gone.
To exempt only commits from before the freeze would still miss them when the operator goes back. We did not build that.

**What is left** is the time before a keeper hears A. Take two histories that agree up to step 1. In the first A is dead. In the second it acknowledges a write, and its packets to the keeper are late.
The keeper gets the same from every server and from etcd in both, so it does the same. It must serve B's rows in the first, or no failover would end without an operator. So it serves them in the second.

## A promotion beside a silent primary (fixed)
1. A is promoted, and crashes before its first write. B is promoted at the same position, named, and takes writes.
2. B goes out of every node's reach (17130681), or is taken off the list (17083162).
3. A restarts and promotes itself again. Its disk has no admission, so it holds its writes. The third member follows A.
4. The keepers name A. B's writes are missing from reads, and their sessions get `LOST`.

This was first made an assumption, since a history in which B dies and the operator promotes A gives the same answers. The simulator took the keepers' choice for the truth.
But to refuse is right in both. A server that does not continue the record's log now waits for `freshet promoted`: see [D203](D203.md). The simulator's allowance is gone.

## What would close the first
A primary could stop taking writes when no keeper has reached it for 2 s. Every write would then depend on the cache, which the interlock promises that it does not.

## Tests
`silence_test.go` has each history. Without the fixes, two of its tests fail. `silence.go` has the model's one allowance:
a reinstated primary's writes are owed from the instant at which each keeper has had one answer from it. After `freshet promoted` they are owed at once.

`TestAReinstatedPrimaryThatIsNeitherHeardNorAnnouncedPassesForDead` goes without it, and is expected to fail.
