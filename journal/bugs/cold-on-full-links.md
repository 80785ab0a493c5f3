# cold-on-full-links: a tier on full links stayed cold, and read each key from the origin many times

## Found by
A run at the real size. It was never released.

## How it showed
After 55 s a node had 1.4 million of 3 million rows, though 160,000 permits a second were spent. A third of the reads were refused.

## Cause
A congested node gets a hint in place of a row. But it asked for no copy once its horizon was 0.5 s old, and waited 100 ms at most, so it went to the origin after all.
It also repeated a want after 300 ms, while the result was on its way. The backlog of results then outgrew every read's timeout.

## Fix
Those waits grow with the link's queueing, and nothing that a read waits for joins a backlog that is 0.5 s old. See [full links](../full-links.md).

## Cost
On a congested link, a home that has died is waited for longer. `freshet_peer_dropped_total` counts the messages that were too late.

## Test
`TestAColdTierWarmsUpOnLinksWithLittleToSpare`, `TestATierRecoversOnceItsLinksHaveRoomAgain` and `TestAMessageThatWouldComeTooLateDoesNotJoinABacklog`.
