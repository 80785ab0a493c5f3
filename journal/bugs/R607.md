# R607: A change of etcd's password started a storm of logins

## Found by
An independent tester (a model).

## How it showed
Between the change in etcd and the reload, each node tried its old password 7 times a second. On an etcd with one core, the reloads of four nodes with the right password then failed for over 60 s.

## Cause
etcd's client logs in again whenever a request finds its token invalid, and each try costs the server a bcrypt hash.

## Fix
A client repeats etcd's refusal to its own requests, and asks again after pauses that double from 1 s to 16 s (`cluster/logins.go`). Only a refused password counts, so an outage adds no wait.
To allow one login at a time was rejected, since one that went to a frozen server would hold up the rest.

## Cost
If the old password is put back in etcd, a node can take 16 s to notice. A reload does not wait.

## Test
`TestARefusedPasswordIsSeldomTriedAgain` counted 51 logins for 50 reads before.
