# U3: Three wrong answers in 1.2 million simulated runs

## Found by
The simulator.

## How it showed
A mark made a proof of earlier answers, a token shed a write that was on the primary alone, and an old promotion finished unseen.

## Cause
See [the simulator](../simulator.md#what-the-next-12-million-seeds-found).

## Fix
Proofs wait for answers from after a mark, and a part stays while a failover could discard it. The third went with the `patroni` setting: see [U2](U2.md).

## Cost
None known.

## Test
`TestAMarkDoesNotMakeAProofOfEarlierAnswers` and `TestAStrayStaysWhileAFailoverCouldDiscardIt`. They pass, and were not run again without their fixes.
