# F137: a mover had any table granted to itself

## Found by
An independent tester (a model).

## How it showed
A mover with the manual's grants, or a role with default privileges, added a row to `freshet.tables` and ran an empty `DROP`. The event trigger granted it the table that the row named. Default privileges also opened `freshet.admit()`.

## Cause
The manual granted writes on all of Freshet's tables, and the set-up revoked only from `PUBLIC`.

## Fix
`grants.sql` lists every right in the schema. Each set-up grants those and revokes the rest, and `doctor` reports a difference. A trigger keeps all but the owner from `freshet.tables`, so the old manual's grants and `pg_write_all_data` do not reopen this.
Default privileges can include `TRIGGER` and `REFERENCES`, so the set-up drops what was made with those before its first write.

A mover is now known by a grant on one column, which default privileges cannot give. An older one is known by the old manual's grants, unless default privileges explain them.
That is a guess where default privileges gave just those rights and have since been removed: such a role stays a mover.

Not done: revoking what a forged row has already gained. That would believe the row, which could name an innocent reader.

## Cost
The manual's grants for a mover changed. A right that an operator gave by hand in the schema lasts only until the next set-up.

## Test
`TestNoGrantLetsARoleNameATableToBeGranted`, `TestNoRoleHasMoreRightsInTheSchemaThanTheManualGivesIt` and `TestASetUpThatGivesAwayRightsIsShown`.
