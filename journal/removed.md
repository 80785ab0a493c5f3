# Options that were built and taken out before a release

Each added ways to be wrong, and no listed bug's fix needed it. Commit 8e69c2d is the last that has all of them.

| Option | What it did | Why it went | Its design |
| --- | --- | --- | --- |
| `patroni`, `patroni_etcd` | Read Patroni's leader key, to excuse a member that is down | It could serve stale rows (U2), and was off by default, so it did not fix R7 for a user with the defaults | [patroni](patroni.md) |
