# untraced-seeds: Violations in the simulator whose cause is unknown (open)

Each fails at 49bf700. None has been traced, so it may be the model's fault or the product's. `TestSeedsOfOpenBugs` keeps one seed of each kind.

| Test | Seed | Violation |
| --- | --- | --- |
| `TestRandomRollbacksLeaveNoStaleRow` | 18127928 | A node's spot check found an entry that differed from the store. |
| `TestRandomPromotionsBehindOneAddress` | 18001757, 18008399 | One read more than the origin limit in a second: 61 of 60, and 21 of 20. |

The second kind first showed at abfb9ad. Just before, keepers had begun to keep their locks through an election in etcd, and to leave their share to a faster partner.
