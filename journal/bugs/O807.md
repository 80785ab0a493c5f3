# O807: A change of etcd's password refuses reads while a member is down (open)

## Found by
An independent tester (a model), on real processes.

## How it showed
Under `acks: primary`, a replica was down and reads went on. etcd's password was changed by the manual's steps, in etcd and 8 s later in the files. From 2 s after the change until the reloads, all of the shard's reads were refused. With the replica up, none was.

## Cause
`etcd.password` takes one value, so the steps lock every node out of etcd for a while. A silent member is excused only by a fresh read of the record.

## Fix
None yet. `etcd.password` should take a list, as `database.password` does. `logins.intercept` sees each login, and can try the next password after a refusal.

## Test
`TestAFileMayListTheOldAndTheNewPasswordOfEtcd` is expected to fail. It shows only that the list is rejected. A fix also needs a test of the logins, beside `TestARefusedPasswordIsSeldomTriedAgain`.
