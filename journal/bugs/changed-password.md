# changed-password: A lone server's new password refused strict reads

## Found by
A model, as a lead.

## How it showed
The manual had the password changed on the server and then in the file. In between, no new connection could be made, and each strict read of a shard with no replica waits for one.

## Cause
A node knew one password, so either order left such a gap.

## Fix
`database.password` takes a list, as the secrets under `auth` do, and the manual has the two overlap.
A node with only a wrong password still refuses: a server that rejects its login could be another one at the same address.

## Cost
One refused login on each server. At first there was one before each connection: see [F147](F147.md).

## Test
`TestNoStrictReadIsRefusedWhenALoneServersPasswordChanges`. With only the old password listed, its second read is refused.

## A change between two tries
`freshet doctor` once failed during a change. On real processes that repeated in 1 of 30 changes with the new password listed first, and in none of 30 with the old one first.
The new one was refused, the change committed, and the old one was refused. Now all logins but the last get a second try, so a node with only wrong ones is refused nearly twice as often.
`TestALoginSucceedsThoughThePasswordChangesBetweenItsTries` failed before. Whether the first failure had this cause is not known.
