# just-listed: A member that is promoted just after it was listed is not admitted (open)

## Found by
A test of discovery, which failed in one run of three on a busy machine.

## How it shows
1. A replica is added to the list, and the first keeper is then cut off.
2. Within about a second, the replica is promoted.
3. Its writes fail until `freshet promoted` is run, as the status says.

## Cause
By the logs and the code: the second keeper takes a new list 3 s after the first. The promotion is then over 2 s old, so it passes for [an old promotion](old-promotion.md).

## Why it is open
No fix has been tried. A promotion could count as new if it came after its member was listed, which takes the list's age. Patroni's callback covers the case.

## Test
`TestAMemberThatIsPromotedJustAfterItWasListedIsAdmitted` is expected to fail. It is a race, and does not show in every run.
