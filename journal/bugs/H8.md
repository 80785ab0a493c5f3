# H8: a stream's side connections kept an old password

## Found by
An independent tester (a model).

## How it showed
After the password was changed and reloaded, a slot held 247 MB of a limit of 128, and each update emptied the shard.

## Cause
The stream opened further connections with the password that it began with.

## Fix
In 8e69c2d. It needs none: the probe's connection watches the slot.

## Cost
None known.

## Test
`TestAForgottenTransactionCannotMakeASlotFillTheDisk` and `TestAStreamNeedsNoSecondConnection`. A script on real processes showed the bug at c2c423e, and holds now.
