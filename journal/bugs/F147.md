# F147: Beside `auth_delay`, a change of password stopped a lone server's misses

## Found by
An independent tester (a model).

## How it showed
With both passwords listed and `auth_delay` at 1 s, every miss was refused for as long as the old one came first. With no delay, the node still failed about 2.5 logins a second.

## Cause
Each connection began with the first password, and a lone server is dialled every 0.4 s.

## Fix
A process remembers which logins have failed at each URL, and tries those last. One that got no answer in time counts too, since a delay can outlast the dial, but as a refusal only the second time.

To remember the login that worked would have been simpler. But it would keep a node on its own role once the cluster's began to work, and learns nothing from a dial that times out. The memory only orders the file's logins, so [H8](H8.md) cannot return.

**A wrong guess,** found by an independent tester (a model): that silence should always count for less than a refusal. A new password that was listed first was refused before the change, on a dial with 5 s.
Beside a delay of over 2 s, fills then only timed out on the old one, and never came to try the new one. This was shown with a scripted server.

## Cost
The first connection to each server after the change still waits for one refusal.

## Test
`TestALoginThatHasFailedIsNotTriedFirstAgain`.
