# H9: with `etcd.user`, every renewal logged in again

## Found by
A review (a model).

## How it showed
Ten nodes cost etcd 1.5 cores of bcrypt, and 30 saturated it.

## Cause
The library's `KeepAliveOnce` opens a stream, and so logs in, each time.

## Fix
All of a node's renewals share one stream.

## Cost
None.

## Test
`TestRenewalsDoNotLogIn`. It was fixed in 8e69c2d; the test was not seen to fail.
