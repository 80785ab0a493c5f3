# The real size, with groups, local reads and zones

**The question.** Does the tier carry Tramline's whole load from 200 applications over a real network, from cold and through a lost zone? If it misses a target, why?

That load is `workloads/tramline-real.yaml` with `--copies all --cache-mb 1280`: 64 shards of three members, 20 nodes, and 2 million reads and 40,000 writes a second.
The nodes and generators of [the last such run](scale.md#with-the-brake) took 87 cores, without the databases, so a machine of 32 cannot answer.
A smaller cluster cannot either: what failed then worked at a quarter of the size. And that run was of code that has since been replaced.

| Target | |
| --- | --- |
| Violations; origin reads of a shard in any second | None; at most 4,000 |
| From cold to 95% absorbed; once warm | 18 s; 98.5%, with none refused |
| p99 over a bare round trip's, under the same load | 1.25 over sockets; under 1 with local reads |
| `lost_s` of each fault, beyond what the same time loses with none | 0.1 |
| Cores of nodes, client library, probes and decoding, over those of the last run | 0.75 over sockets; 0.5 with local reads |
