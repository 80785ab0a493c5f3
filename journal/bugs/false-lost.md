# false-lost: A failover that lost nothing gives `LOST` (open)

These seeds are only partly traced, and may have several causes. `TestSeedsOfOpenBugs` keeps 17754092, which no longer shows it, 19100247 and 31000023. Seeds 17398885 and 17420138 pass too. Any of that may be only timing.

| Seed | Fails at | History |
| --- | --- | --- |
| 17754092, promotions | abfb9ad | A promoted server is never admitted, restarts and is promoted again. A reader's token is past the second fork. It resembles [unnamed-timeline](unnamed-timeline.md). |
| 17673940, random with look-ups | abfb9ad | Two servers take timeline 3 at different forks, and the record goes from one to the other. The token is from before either fork, but names timeline 3. |
| 17398885, random | e8218b0 | Under a quorum, a promoted server is at once rebuilt from a backup. The token is exactly at its fork. |
| 17420138, uneven crash | e8218b0 | Under a quorum, a session reads on a promoted server before its admission, while one keeper still reports the old timeline. |
| 19100247, promotions | 983ee29 | The token is [recorded](../recorded-tokens.md). With no interlock, two servers have timeline 4 from one fork. The node follows the one without the write, and the model's primary has it. Why it follows that one was not traced. |
| 19100499, promotions with look-ups | 983ee29 | A reader's token lies one byte past a fork. Its run has no note. |
| 19100568, promotions with look-ups | 983ee29 | A reader's token is from one of two servers with timeline 14, and the node follows the other. |

Readers' positions now [lie in their run's own log](D208.md), which moved all these seeds. Later searches found:

| Seed | Fails at | History |
| --- | --- | --- |
| 20004056, changing copies | 22c9e13c | The named primary is out of reach, and keepers take its twin for the present run. A recorded token is judged by the twin's notes. It resembles 19100247. **Fixed:** beside a twin only a proof confirms a loss. `TestBesideATwinOnlyAProofConfirmsALoss` fails without that. |
| 20003717, endurance with look-ups | eb301005 | The model gave a token inside a record that a crash then tore. `freshet.token` gives none there. |
| 20005881, random with look-ups | 93b6488b | The test of whether nodes had watched went by the order of the runs' list, which servers' clocks decide. **Fixed:** it goes by position. `TestAnOlderRunThatNoNodeWatchedCastsNoDoubtOnALaterOne` fails without that. |
| 20005483, drops with look-ups | b4b6e22a | The replicas followed a restarted primary for under a millisecond, between two probes. That log passed for the last of the run before. |
| 20005581, scouts with look-ups | b4b6e22a | A reader's position is in the log of a run that no node knew. Not traced further. |
| 20005745, 20006589, 20006910 | 93b6488b, 49fdf61d, fd26817b | The answering node had a run down as unwatched, and the judge did not. Not traced further. |
| 20006190, random with look-ups | eceff9bf | A reader's position is in the log of the run after the one that it names. Not traced. |
| 20009686, 20009797, 20011414 | e1e8f7cc | A reader's token lies past its run's last record, and at or before the fork. The answering node was dead, paused or cut off through the failover. By the traces, no word of a node that had watched reached it in time, which makes this [U302](U302.md). |
| 20011124, lists | e1e8f7cc | A primary restarts, sends its replicas a record and is cut off from them, all between two probes. That is [the last pair of the judge's alarms](../lost-limits.md#the-alarms-that-the-judge-allows), though the new run lives on. |
| 20009368, an unseen promotion | e1e8f7cc | A reader's position is in the log of a later run that no node saw. Not traced further. |
| 31000023, promotions | 7a6a126d | With no interlock, A and B both take timeline 5 from one fork. Each keeper is cut off from one of them, so neither is named, and A acknowledges writes. A then restarts as a standby, which leaves B the only primary. B is named and lacks those writes, so their sessions get `LOST`. The model counts them as kept, since A is about to be promoted again. Had it not been, the keepers would have heard the same and `LOST` would be right. |
| 41000097, scouts with look-ups | f5228dbe | A reader's token of a run that nodes watched. Not traced. |
