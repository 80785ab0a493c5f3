# woken-primary: A woken primary's earlier writes stop its shard (open)

## Found by
`freshet bench tramline-zone.yaml --zones 3 --nodes 6 --apps 6 --shards 3 --async`, three alternating runs of each commit on an idle machine of 32 cores. No run had a violation, and every run failed a limit.

| Commit | Absorbed | Refused from 60 to 90 s (limit 0.1%) | Keys refused in the first 10 s (limit 0) |
| --- | --- | --- | --- |
| def741c | 97.14%, 97.11%, 97.08% | 3.1%, 3.1%, 3.2% | 0, 0, 1 |
| b640e068 | 98.03%, 98.13%, 97.15% | within it, within it, 3.0% | 1, 1, 0 |

The single key was not traced. The bench counts a read by when it was due, so it may be one that was under way when the zone died at 10 s.

## How it shows
A primary freezes with a commit that no replica has. One is promoted, and reads go on. The old primary wakes, and the shard is refused until it is rewound, 4 s later. No answer is wrong.

## Cause
A deposed primary with any write past the fork counts as a second primary. [Its housekeeping](housekeeping.md) no longer does, which is the likely gain above.

## Tried
- 88a684a excused every commit from before the server's first answer. That [let strict reads go stale](silent-writer.md), and was undone.
- Excusing only commits from before the promotion was weighed, and not built. Only the server's wall clock dates them, and a machine that wakes has just that clock stepped forward. A new write could then pass for an old one.

## Test
`TestAWokenPrimaryThatWroteOnlyBeforeItsFailoverStopsNoRead` is expected to fail.
