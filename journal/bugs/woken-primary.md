# woken-primary: A woken primary's earlier writes stop its shard (open for their keys)

## Found by
`freshet bench tramline-zone.yaml --zones 3 --nodes 6 --apps 6 --shards 3 --async`, three alternating runs of each commit on an idle machine of 32 cores. No run had a violation, and every run failed a limit.

| Commit | Absorbed | Refused from 60 to 90 s (limit 0.1%) | Keys refused in the first 10 s (limit 0) |
| --- | --- | --- | --- |
| def741c | 97.14%, 97.11%, 97.08% | 3.1%, 3.1%, 3.2% | 0, 0, 1 |
| b640e068 | 98.03%, 98.13%, 97.15% | within it, within it, 3.0% | 1, 1, 0 |

The single key is [another bug](etcd-election.md#the-bench).

## How it shows
A primary freezes with a commit that no replica has. One is promoted, and reads go on. The old primary wakes, and the shard is refused until it is rewound, 4 s later. No answer is wrong.

## Cause
A deposed primary with any write past the fork counts as a second primary. [Its housekeeping](housekeeping.md) no longer does, which is the likely gain above.

## Tried
- 88a684a excused every commit from before the server's first answer. That [let strict reads go stale](silent-writer.md), and was undone.
- Excusing only commits from before the promotion was weighed, and not built. Only the server's wall clock dates them, and a machine that wakes has just that clock stepped forward. A new write could then pass for an old one.

- Excusing transactions that were open at the freeze was weighed too. Their commits are acknowledged writes, so their keys would be stale.

## Fix
No write is excused. The first audit of a deposed primary names the keys of its writes past the fork, as a scout would. Only those keys are refused, since the new primary has every acknowledged write of any other.
The keys go with every report, and keepers and nodes keep each until a newer proof covers it, or for the 2 s that a proof lasts.
A node also waits for the word of the keeper that named the key, since the other may not reach that primary. At first both kept every key for 2 s, which added 4 s to its refusal. A node of def741c discards such a report, and refuses the shard as before.

The whole shard is still refused after any later write, DDL, or over 256 keys, under `acks: quorum`, for any but the last primary, and without scouts.
The first version also spared a quorum's old primary, which failed `TestWritesThatADeposedPrimaryAcknowledgedAreALoss`. The next asked for a silence before the audit, and missed short freezes.
A reading of the result found that an audit which could not start, on an unchanged log, ended the dispute and left the writes excused. That now stops the shard: `TestProofsGoOnBesideADeposedPrimarysWritesOnlyWhileItsKeysAreKnown`.

## Cost
While any key is refused, the shard's hits take the slower path, and local readers ask their node. That was not measured. The first audit reads its log twice.
An operator who goes back to the old primary with no command is now stopped by its first write after a keeper's audit, and no longer by one before it. Until then the other keys have the new primary's rows, as they always had beside an old primary with no write.

## What is left
The refusals of those keys alone can exceed the bench's limit. These are three alternating runs of each commit on an idle machine, with no violation:

| Commit | Verdicts | Refused in the second fault | Its `lost_s` | Absorbed |
| --- | --- | --- | --- | --- |
| 354abfa6 | Passed once. Twice one key was refused in the first 10 s. | 1.82%, 3.39%, 1.61% | 0.631, 1.152, 0.573 | 98.07%, 97.67%, 98.16% |
| 9fd8f980 | Passed twice. Once 0.136% were refused from 60 to 90 s: 3,817 reads of such keys. | 1.72%, 1.76%, 1.72% | 0.615, 0.615, 0.595 | 98.14%, 98.13%, 98.14% |

At c21c7d96, without the 4 s and with [the fix of the single key](etcd-election.md#fix-for-the-misses-that-are-under-way), five runs of five passed on an idle machine, with no violation. They refused 1.63% to 1.69% in the second fault, and once 3.33%. No earlier commit was run beside them.

To serve them would hide a write that a server in plain sight has acknowledged. So a run still fails if one of those keys is hot enough for the 5 s in which the bench leaves that server running.

## Test
`TestAWokenPrimaryStopsOnlyTheKeysOfItsEarlierWrites` failed before. So did `TestNewProofsCoverAWokenPrimarysKeysAsSoonAsItHasStopped` and `TestAWokenPrimarysKeyIsRefusedJustWhileEitherKeeperReachesIt`. `TestAWokenPrimaryStopsNoKey` is expected to fail. `TestAFirstAuditNamesEveryWrittenKeyOrFails` has the limits.
The simulator now models audits, and has `TestAWokenPrimaryStopsTheKeyOfItsLostWriteAndNoOther`.
