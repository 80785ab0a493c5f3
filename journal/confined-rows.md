# Rows on the wrong shard: stop watching, and let the shard refuse them

## The problem
A miss asks only the key's owner, so "no such row" is wrong if another shard has the row. Nodes used to watch the stream for such rows ([moves.md](moves.md)), and had to guess
whether each was a move's copy or a mistake. Every fix to that guess bred another case. At 127bfb3 seven were open: four wrong answers ([K5](bugs/K5.md), [UM4](bugs/UM4.md),
[UR1](bugs/UR1.md), [UR2](bugs/UR2.md)) and three false alarms ([TH7](bugs/TH7.md), [UT2](bugs/UT2.md), [TY3](bugs/TY3.md)). Two larger repairs had been built and undone.

A review then found an eighth. A read was checked against the known misplaced rows once, on arrival. If it was already waiting when the node learned of one, its fill
answered "absent": 3 runs of 3.

## Options

| Option | Verdict |
| --- | --- |
| Ask every shard that might have the row | Built as 74f55f7, and undone: the main job absorbed 92.3% where 96% is required, and a tester (a model) found eleven bugs. |
| Remember more rows | Built for TH7, and undone: two new wrong answers. |
| A `CHECK` constraint | A dump with a move's left-over rows does not restore, and deletions pass. |
| A trigger that reads `freshet.ownership` | A repeatable-read transaction does not see a release. |
| **Triggers that call a generated function, and a mover that says it is one** | Chosen. The row cannot be committed, so nothing is left to guess. |

K5's file had rejected a trigger, since it "cannot tell a move's copy". That was the wrong guess: the mover can simply say so. The price is that copy scripts need a setting,
a misrouted write fails, and each write runs a function. In the prototype that added 9 to 17 µs to a write of about 110 µs under modulo routing, and up to 59 µs with `xxhash64`.

## What nodes still do
They read one flag for each table and shard, `Confined`, and refuse the table's absences while any shard has it off. The question was a shard that cannot be heard.

| Option | Verdict |
| --- | --- |
| Refuse until every shard has been heard | One dead shard would stop the absences of all the others after each restart of a node. |
| Go by what this node has heard | A restart during that shard's outage would end a refusal that was right. |
| Refuse if either the node or a record in etcd says so | A record that a dying node left behind would never end. |
| **A shard that is heard speaks for itself, and otherwise the record counts too** | Chosen. It is one short entry for each shard in the record of owners. |

A node corrects the record at most once for each time that it hears the shard. Without that rule, a node that is cut off from all keepers took turns with a current one: 20 changes in 10 rounds, against at most 3.

What stays open needs someone to remove the triggers: a row that is misplaced before the nodes hear of that (within 2 s), or on a shard that goes down before they do.
A lone node without etcd forgets at a restart.

## One door
`fresh.Layout.Satisfy` now gives the status of every answer, just before it is sent, and so also holds the checks for bypass and absence. They used to be in three places.
A refusal comes from the cached absence, so it no longer costs an origin read, as each one did before.

The first version decided the status in a function of its own, which was not inlined. `BenchmarkBatchOfHits`, in ns a hit, over 60 alternating runs on one core of a busy machine:

| | Best | Lower quartile | Median |
| --- | --- | --- | --- |
| Before | 77.6 | 93.9 | 116.5 |
| Status decided after the door | 79.5 | 95.8 | 122.2 |
| Status decided in the door | 79.3 | 92.9 | 118.2 |

## Reference tables
A table that is whole on every shard has no owner for its rows. Three ways to route it were weighed, and only the last was built.

| Option | Verdict |
| --- | --- |
| Put its keys in one of that shard's buckets | The bucket can move, and the shard may own none. |
| A flag on each entry, change, lease and copy | A second case wherever a bucket is used, the hit included. |
| **A bucket number that no shard claims, counted down from 65,535** | Only the routes and the fill know of it. A store with such a table cannot use those last few buckets. |

## What went
The code in `cache`, `follow`, `origin`, `changes` and `doctor` that looked for rows was 855 lines in whole files, and about 190 came in its place. A node no longer copies the key of every write, or hashes
every deleted one, in a store of several shards. A transaction that is too large to list no longer carries a sample of its keys.
