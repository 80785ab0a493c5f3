# UK8: proofs outran the probe of a distant member that was marked out and promoted

## Found by
An independent tester (a model).

## How it showed
The member's replies took 40 ms. About every 7 s a third node stood in, and 298 of 2,654 reads were stale. A few were also stale 2.1 s after the promotion, with no stand-in.

## Cause
Proofs waited for a marked member only once it had answered that keeper, and then for 300 ms. The probe that finds a promotion takes several round trips.

## Fix
A new keeper is told of the promotion ([UK7](UK7.md)). For one that nobody has seen, it waits up to 600 ms for the member's first answer, unless the probe fails sooner.
Later waits were lengthened to up to a second. That caused [UQ1](UQ1.md), and was undone in favour of [UQ2](UQ2.md)'s fix.

## Cost
A new keeper proves up to 600 ms later if a marked member's address drops packets.

## Test
`TestANewKeeperWaitsBrieflyForAMarkedMembersFirstAnswer` failed without it.
