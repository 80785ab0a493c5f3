# slow-dispute-end: A disputed key stayed refused for over 0.6 s after its second primary had stopped

## Found by
The simulator, in one seed of a hundred.

## Cause
A node serves the key again once its horizon has passed a keeper's last mention of it. It waited for the regular proofs. If probes ended just after each poll, those were 0.2 s old on arrival. That is by reading one trace.

## Fix
The first report without such keys makes the node ask for a new proof.

## Test
`TestAWokenPrimarysKeyIsRefusedJustWhileEitherKeeperReachesIt` failed at seed 6, and now passes 300 seeds.
