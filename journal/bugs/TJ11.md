# TJ11: A member that came back without its name was counted as an unlisted standby

## Found by
Two independent testers (models), as TJ11 and as part of TH2.

## How it showed
A replica was rebuilt with a plain `pg_basebackup -R`. When it was later stopped, or given its name back, every read of the shard was refused.

## Cause
A member that had once connected under its name never again explained a connection without it.

## Fix
It loses its name when it has a new receiver, no connection has its name, and the count has risen since one had. Asking less would let an unlisted standby pass for a member whose connection is lost.

## Cost
None in a shard whose members keep their names. While the old connection lingers under the name, the new one still counts as unlisted.

## Test
`TestAMemberMayComeBackWithoutItsName` failed before. `TestAStandbyDoesNotPassForANamedMemberWhoseConnectionIsLost` guards the other side.
