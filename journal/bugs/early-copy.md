# early-copy: No `LOST` after a copy from early in the run

## Found by
An independent tester (a model), on real servers.

## How it showed
A running primary was copied, a session read a later write, and 40 more commits followed. The copy took its place out of the node's reach, passed the token, and crashed before it had passed those commits.
The session got the older row, though the node had scouts and all the WAL was there.

## Cause
The node thins out its landmarks, and so had none from the first third of the run or more. With no landmark before the new run's start, [the look-back](../look-back.md) counted as unread.
The run was then kept, since only a start far *past* the last known position counted as far.

## Fix
A node also keeps its first landmark of a run. And where the log cannot be read, a start that lacks much applied log is as doubtful as one far past it.

## Cost
If the log cannot be read, a restore of a running copy or a failover that loses that much gives `LOST` to surviving tokens past the last record.

## Test
`TestACopyFromEarlyInTheRunThatPassesATokenOutOfReachIsReported` got the older row without the fix. `TestWhereTheLogCannotBeReadARunThatLacksMuchAppliedLogMayBeACopys` fails without its second half.

## The open cases, as users meet them
If nodes cannot read the WAL, tokens past the last recorded one get `LOST` after a running primary's snapshot is restored, or after a failover that loses more than a WAL file and the last seconds' writes. Allow [scouts](../../docs/lag.md#allowing-it).
