# UL1: a revoked right on a system catalog was sent to the set-up

## Found by
An independent tester (a model).

## How it showed
After `REVOKE SELECT ON pg_parameter_acl FROM PUBLIC`, reads were refused with PostgreSQL's error. `doctor` said to run the set-up, which changed nothing, and `status` said only to repair the member or mark it out.

## Cause
`doctor` took every "permission denied" for a right that the set-up grants. The set-up needs no superuser, and grants nothing on PostgreSQL's own catalogs and functions. The same advice came for `pg_enum`, `pg_db_role_setting` and `pg_control_checkpoint`.

## Fix
`doctor` names the grant for such an object, and who must make it where. `status` refers to `doctor` for any member that stops the proofs.
The refusal stays, since without its [count of probes](K3.md) a keeper would miss a rollback. It ends by itself after the grant.

## Cost
None.

## Test
`TestARevokedRightOnPostgreSQLsOwnObjectsIsNotSentToTheSetUpAlone` failed for all four objects.
