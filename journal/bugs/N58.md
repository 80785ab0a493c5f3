# N58: a long `Timeout` delayed redials

## Found by
An independent tester (a model).

## How it showed
With `Timeout: 60s`, reads failed for 13.7 s after a partition had healed.

## Cause
One dial lasted as long as the `Timeout`, and waited out the kernel's backoff.

## Fix
A fresh attempt is made each second beside the first. Ending the first after 1 s would have shut out a slow network or DNS. A dial and its handshake now end after 10 s.

## Cost
A node that takes over 10 s to reach and greet is not reached, whatever the `Timeout`.

## Test
`TestAHealedNetworkIsReachedWithinASecondAndASlowOneAtAll`, which fails without the fresh attempts. The tester's case takes 0.5 s.
