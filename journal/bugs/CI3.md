# CI3: a test of open writers depended on the speed of the machine

## Found by
CI, on a busy machine.

## How it showed
`TestATableIsStraddledUntilItsOwnOldWritersEnd` never saw the list that it expected.

## Cause
The test was wrong. It left its probers idle while it staged its transactions, and a member ends such a session after a second. To the next session every table is new,
so an unrelated one counted as straddled too, which is safe. A pause of 1.2 s there gave the same failure.

## Fix
The test turns its sessions' timeout off. Its assertions are unchanged.

## Cost
None.

## Test
The same test, which then passed with that pause.
