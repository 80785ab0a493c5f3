# early-row: A row is served before the synchronous replica has it (open)

Seed 17849954 of `TestOneSynchronousReplicaAmidOtherFaults` fails at abfb9ad. `TestSeedsOfOpenBugs` keeps it.

1. The primary waits for replica A alone. A commit reaches only B, and a fill from B is rightly held back.
2. A, which the keeper had not heard for 2 s, answers again and is then cut off from the primary.
3. At the primary's next answer `Durability.Secures` is false, so the fill is published. A promotion of A would take the row back.

The primary's list had not changed. `borrowsName` took the name for borrowed: A had no receiver, and its `idleSince` was 2 s old, so `borrowTime` seemed to have passed. The seed passes at e8218b0, which may be only timing.
