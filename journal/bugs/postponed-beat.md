# A fill fails on a connection that its member has ended as idle

**Fixed.** One batch of fills failed. No answer was wrong.

## Found by
`TestALookUpGivesWhatItsQueryDoes` failed once on a busy machine: seven fills got "terminating connection due to idle-session timeout".

## Cause
A member ends a fill session after 5 s of silence, so an idle worker pings after a third of that. It counted the time from when it last fell asleep.

1. A lease wakes a worker, but another worker takes the lease first.
2. The first goes back to sleep, and starts its count anew, though it has sent nothing.
3. After 5 s of that the member ends its session. The next batch that it does get fails.

## Fix
The ping is due a fixed time after the worker's last batch or ping, however often it is woken.

## Test
`TestAnUnusedConnectionOutlastsTheMembersPatience` wakes a worker in vain twice a second. Without the fix it gets the same error.
