# Options that were built and taken out before a release

Each added ways to be wrong, and no listed bug's fix needed it. Commit 8e69c2d is the last that has all of them. Copies have since come back as [groups](groups.md), and local reads through [a flat record](flat-record.md).

| Option | What it did | Why it went | Its design |
| --- | --- | --- | --- |
| `patroni`, `patroni_etcd` | Read Patroni's leader key, to excuse a member that is down | It could serve stale rows (U2), and was off by default, so it did not fix R7 for a user with the defaults | [patroni](patroni.md) |
| `never_primary` | Excused a replica that is down, on the operator's word | One more declaration that gives stale reads if it is untrue. A mark does the same job. | [patroni](patroni.md) |
| `local`, `Options.Local` | Let a Go client read a node's memory | A second copy of the hit's path, which neither the race detector nor the simulator could see, and which a hidden pause made stale | [local-reads](local-reads.md) |
| `copies` | Had more than two nodes hold each key, with hops between them | A second way for a row to reach a node. As the sandbox's default it hid bugs of the usual layout (TB4). The simulator's seed of U4 needs it. | [copies](copies.md) |
| `make roofline` | Measured each critical path beside its floor | It served only speed work, and was built on local reads | [roofline](roofline.md) |
