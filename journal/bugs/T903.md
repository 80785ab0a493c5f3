# T903: An idle slot keeps a lone `url`'s tokens from emptying (open)

## Found by
An independent tester (a model), on real processes.

## How it showed
A lone `url`'s standby was down, and had a slot. The primary crashed under a running node, and lost nothing. Much later the node, which had no etcd, and the primary restarted cleanly. A session got `LOST` for a write that was there, and `freshet status` had named no problem.

## Cause
Since [unseen-standby](unseen-standby.md), a position stays in tokens until each slot has passed it. So the unrecorded part that a read had added before the crash stayed, and the next node could not judge it ([U302](U302.md)). Under 0.6 it would have left after 2 s.

## Fix
`freshet status` now names the slot, and the manual gives its cost. The needless alarm remains.

A limit of time would end it. But the slot's standby can still be promoted, and its loss would then go unreported, which is worse. Replacing a part that has been judged as kept by one of the present run was not tried.

## Cost
The probe's statement has one more column.

## Test
`TestStatusNamesTheSlotThatKeepsTokensFromEmptying` has a real server. `TestAnAbandonedSlotKeepsNoPositionInTokensForEver` is expected to fail. It shows the cause, and not the alarm.
