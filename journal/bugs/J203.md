# J203: A mark ended when its member restarted

## Found by
An independent tester (a model), on real processes.

## How it showed
A member that was marked out was down for longer than Patroni's `ttl`. It came back unmarked, was filled from, and was admitted when promoted.

## Cause
Freshet removed the silent member, and its mark with it.

## Fix
A marked member stays listed. It still goes if the list is full, or if it was never seen with the present set-up, for which a mark is the documented way to have it removed.

## Cost
A marked member that is gone for good is removed only after `freshet member in`, as `status` says.

## Test
`TestWhichChangesAreMade`, whose new case failed without the fix. The tester's script holds under real Patroni.
