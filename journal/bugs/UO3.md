# UO3: a keeper slept past its idle timeout, and lost a new slot

## Found by
An independent tester (a model), who was asked to break the fix of [UF1](UF1.md).

## How it showed
Beside overlapping writers of over 40 s and DDL, the member ended the session that was advancing a new slot. The attempts began again, and a stream took 907 s to start.

## Cause
The pause between advances was an eighth of the time spent, with no cap. After 40 s it passed the connection's `idle_session_timeout` of 5 s.

## Fix
The pause is at most a quarter of that timeout.

## Cost
A member logs an advance every 1.25 s while that wait lasts.

## Test
`TestASlotsSessionIsNeverIdleForLongEnoughToBeEnded` failed before.
