# T809: Two interrupted writers lowered a run's reach

## Found by
An independent tester (a model), on real processes.

## How it showed
32 writers on a saturated primary were cancelled at once. In about one round in 200, a committed ticket then got `LOST` after a clean restart.

## Cause
`setval` cannot refuse to lower a value. Tickets stored their position twice, and repaired both stores if other log had come between. One slow writer lowered each, and both were cancelled before the repair. Tokens had a like loop.

## Fix
A writer reads the position and stores it under a lock, so no value goes down and nothing needs repair. There are 16 sequences, the *lanes*, each with an advisory lock that is only ever tried. The lock ends with the block that a ticket rolls back anyway.
Runs share the lanes. A run's first note moves their highest value into the note before.

| Option, all but the last only weighed | Verdict |
| --- | --- |
| Repair in a handler for the cancellation | It misses a shutdown, a crash and a failover. |
| More spares | Only rarer. |
| One lock, with a queue | A holder that loses its processor stops all writers. |
| Lanes in each note | 256 more sequences, and as many locks for whoever reads the notes. |
| **Shared lanes** | Chosen. |

## What is left
Any role can take an advisory lock. So a writer that finds all 16 taken for 127 ms has only [the note's copy](T901.md), which has no lock, and which another writer can lower. Lanes that a dump has left too high are also cleared with no lock.
Either can only cause a needless alarm, and only for a run's last tokens. The simulator's model still has the two stores, which are the weaker.

## Cost
`go test ./internal/postgres/setup -run '^$' -bench Ticket -benchtime 60x` gives the backend's processor time as a multiple of a write with no token, which was about 600 µs.
The two ran in turn on PostgreSQL 18, on 8 cores with a load of over 100. The new set-up also has the fixes of [T801](T801.md) and [T808](T808.md).

| | Before | After |
| --- | --- | --- |
| A ticket | 1.23, 1.24, 1.28 | 1.20, 1.27, 1.13 |
| With a key | 1.27, 1.38, 1.34 | 1.33, 1.25, 1.18 |
| `Session.Write` | 1.60, 1.71, 1.68 | 1.59, 1.62, 1.45 |
| A token with a key | 3.55, 3.87, 3.70 | 3.88, 3.61, 3.38 |
| Bytes of WAL for an insert with a ticket, from 24 writers at once | 520, 537, 538 | 394, 395, 393 |

So the time is the same within the noise, and the log had one record less, until [T901](T901.md). Hundreds of writers on many cores were not tried.

## Test
`TestSlowWritersThatAreCancelledLowerNoReach` stalls writers inside `setval`, and failed. `TestARecoveryToAnyPlaceInABusyLogLosesNoTicketSilently` allowed needless alarms for 1% of the tickets, and now for none.
`TestASlowWriterLowersNoReachWhileEveryLaneIsTaken` is expected to fail.
