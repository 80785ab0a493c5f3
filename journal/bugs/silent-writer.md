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

## A promotion beside a silent primary
1. A is promoted, and crashes before its first write. B is promoted at the same position, named, and takes writes.
2. B goes out of every node's reach (17130681), or is taken off the list (17083162).
3. A restarts and promotes itself again. Its disk has no admission, so it holds its writes. The third member follows A.
4. The keepers name A. B's writes are missing from reads, and their sessions get `LOST`.

Take a second history, in which B dies at step 2 and the operator promotes A. Every answer is the same, and the manual promises that this failover needs no command. So A is named in both.
To refuse twins would not close it: with any other fork, A is an ordinary failover to a late replica.

The manual spoke of an old primary's writes, and did not say that a promotion which nobody meant can depose one. Now it does.
127bfb3 assumed that every primary is listed, which 17083162 breaks. It would have refused the reads of 17130681, as it did after every such failover until the operator ran a command.

**A neighbouring history was a bug.** If the third member follows *B*, the keepers can see that, and they named A all the same. Now a promotion that does not continue the record's history waits
while a replica in service streams that history from another server. If B is only frozen, that lasts until the replica is repointed or times out, or `freshet promoted` is run.

## What would close both
A primary could stop taking writes when no keeper has reached it for 2 s. Every write would then depend on the cache, which the interlock promises that it does not.

## Tests
`silence_test.go` has each history. Without the fixes, two of its tests fail. `silence.go` has the model's two allowances:

- A reinstated primary's writes are owed from the instant at which each keeper has had one answer from it. After `freshet promoted` they are owed at once.
- A naming counts as a failover if that member was promoted after the primary and awaits admission, and for a second the keeper has had no answer from the primary or from a replica of it. Any other naming is judged as before.

`TestAReinstatedPrimaryThatIsNeitherHeardNorAnnouncedPassesForDead` goes without the first, and is expected to fail.
