# U405: A change to a role with its own password refuses reads

## Found by
An independent tester (a model), who followed the manual's steps after the fix of [R401](R401.md).

## How it showed
Three nodes with passwords in their URLs were reloaded 6 s apart. One reader had 5 to 11 reads refused between the first reload and the last, in 3 runs of 3. def741c has it too.

## Cause
The first reload gives every node the new URLs through etcd, but not the password. Each other node lacks that until its own reload. Only the first node's login is checked.

## Fix
If a URL that its own file lacks refuses a node, it logs in as its file says for that server. The old role lasts until the last step anyway.

## Cost
Until its reload, each new connection of such a node is first refused, which PostgreSQL logs.

## Test
`TestNoReadIsRefusedBetweenTheReloadsThatBringARoleWithItsOwnPassword` and `TestANodeFallsBackOnItsOwnLoginOnlyAtTheSameServer`.
