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
A refused login before each connection, from the change until the old password is removed.

## Test
`TestNoStrictReadIsRefusedWhenALoneServersPasswordChanges`. With only the old password listed, its second read is refused.
