# untraced-seeds: Violations in the simulator whose cause is unknown (open)

Each fails at 49bf700. None has been traced, so it may be the model's fault or the product's. `TestSeedsOfOpenBugs` keeps one seed of each kind.

| Test | Seed | Violation |
| --- | --- | --- |
| `TestRandomRollbacksLeaveNoStaleRow` | 18127928 | A node's spot check found an entry that differed from the store. |

Seeds 18001757 and 18008399, which passed the origin limit, are under [D204](D204.md).
