# The wrong reports of `LOST` that are left: what is proved, and what is a choice

[K4](bugs/K4.md) and [returned-log](bugs/returned-log.md) each have cases that are still wrong. **None of them is impossible to fix.** What can be proved is narrower:
no change to the nodes' rules alone fixes one without making another history wrong. A fix needs new evidence, and not to collect it is a choice.

[The notes of runs](bugs/D208.md) are such evidence, and came after this page. They tell the second pair apart, and the first unless the copy is from the middle of U and its server then crashes.

[Recorded tokens](recorded-tokens.md) tell every pair apart, for the writers that have one.

## What the argument assumes

1. A verdict depends only on the token, and on what nodes have been told of runs: for each run that answered a probe, its server's address, start time and timeline history, where it began, and its positions when probed.
2. A token has a run's name and a position, and says nothing of other runs or of what was written.
3. A server can run, take writes and stop while no node reaches it. A copy of its disk can be taken at any time, and started later on the same address.
4. Two logs can be brought to the same position. Writes to tables that are not cached do that.
5. The present row decides nothing. Where the write survives, a later one may have put the old value back.

The first two describe today's code, not PostgreSQL. Retained WAL, commit times and anything written into the store are outside them.

## The pairs

In each row, both histories give the same token and the same evidence, and the write survives in only one. So any rule is wrong in one of them. A, B and C are runs that nodes saw, and U is one that they did not.

| Evidence | The write survives | The write is lost | Freshet says |
| --- | --- | --- | --- |
| A token of U at 150. B began at 300. | U wrote on to 300, and restarted as B. | A copy from 100 was restored, ran unseen to 300, and restarted as B. | Kept |
| A was promoted at 500, and seen at 900. B began at 1,000. A token of U at 950, on their timeline. | A restarted as U at 900, and U as B. | U is another server that was promoted at 500. A wrote on to 1,000, and restarted as B. | Kept |
| A was seen at 900. B began at 100, and was seen at 200. C began at 500. A token of B at 150. | B wrote on to 500, and restarted as C. | C is a copy of A from 500. | Lost, if C began over a segment past where B was seen. Otherwise usually kept. |
| The same, with a token of A at 150. | C is a copy of A from 500. | B wrote on to 500, and restarted as C. | Lost |
| A and B were both seen at 900, and B began at 100. C began at 500. A token of A at 150. | C is a copy of A. | C is a copy of B. | Lost |
| A began at 100. B began at 300 on another server, and restarted as C. Nodes went back to A, and then to C. A token of A at 200. | B is a copy of A from 300. | A copy from 150 ran unseen to 300, and restarted as B. | Lost |

If C is a promoted copy, read "forked at" for "began at".

The last pair is the weakest. Before the nodes go back to A they call that token kept, as in the first pair. So the alarm comes of how cuts are recorded, and a rule could remove it at the price of
one more history of the first kind. That was left, since it would end a true `LOST`.

## The alarms that the judge allows

These are for tokens with no record, and count the notes as evidence. Freshet says `LOST` in each, since the other answer can be an older row.

| Evidence | Nothing is lost | A write is lost |
| --- | --- | --- |
| A token of U at 150. U has no note, and nobody remembers it, or saw its end. B began at 300. | U wrote nothing that a trigger saw, and restarted. | U wrote at 150. A copy from before U was restored, and restarted at 300. |
| That token, but U has a note with no record past 100, B has recovered, and no node watched U end. | U wrote on to 300, and crashed. | A copy of U from 100 did. |
| A feed showed a commit of A at 150, and A has no note. | It was a `COMMIT PREPARED`, which fires no trigger. | It was a plain write, and a copy from before A has taken its place. |
| A replica loses its connection to A at 100, and within a second has 150 and no connection. A reader gets 150 in A's name. The notes have U from 100. | A ended at 100. U started, sent the rest and stopped, all between two probes. | The rest was A's last log. U is a copy from 100. |

To refuse that last log instead would stop a quorum's reads after most crashes under load. A probe of the replica's notes could tell the two apart, and was not built.

## A fix that would be exact for writers

This is a design, and was not built or timed. Each transaction that asks for a token raises a counter in a logged table, in a row for its run and backend, and the token carries the count.
Only that run writes the row, and it writes one log. So a store has the write exactly if it has the row with that count or more, whatever was restored, promoted or seen in between.

It fails only where two logs have one run's name, as when a machine is rolled back with its memory. It does not help a session that only read the write.
It would cost a row's update in every such transaction, a longer token, rows that may never be deleted, a logged table that subscribers lack, and an origin read for each token of an earlier run.
[K4](bugs/K4.md) has two cheaper prototypes, and the histories in which each was wrong.
