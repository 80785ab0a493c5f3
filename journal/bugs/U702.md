# U702: Migrations of two tables with code of the nodes' role can deadlock

**Open.** PostgreSQL fails one of them, and nothing is lost. def741c does not have it.

## Found by
An independent tester (a model), on real processes.

## How it showed
One transaction altered a table and then read a second, while another altered that second one.

## Cause
[V704](V704.md)'s fix takes one lock for all such tables, at the end of a command that already holds its table's.

## Fix
None was tried. The lock closes [a hole](nodes-code.md), which is worse, so it stays.

## Test
`TestTwoTablesWithTheNodesCodeAreMigratedSideBySide` is expected to fail.

## The open cases, as users meet them
If two tables of another owner use code that belongs to the nodes' role, a transaction that migrates one and then uses the other can deadlock with the other's migration. Run the failed one again, or give that code to a superuser.
