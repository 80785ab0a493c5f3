# A node that had been removed never returned to service

## Found by
An independent tester (a model), who froze one node while the others restarted.

## How it showed
A node was removed after a pause of some seconds, woke and joined again. It stayed joining for good, and said that it was still trying its login. Any node that had started first, or together with the others, was affected.

## Cause
A joining node must have tried its logins before it enters service beside others. Since [nodes start together](../full-restart.md), one tries them only while it hears a node in service, and the tries end once it is active.
So such a node had made no try, and would make none. Release 0.5 always makes one, but keeps the outcome of its last, so there a shard that was down at a node's start can bar its return in the same way.

## Fix
The tries protect a roll from a bad file. A node that has been in service is past that, so nothing that they found, or did not find, holds it again.

## Test
`TestANodeThatStartedFirstTriesNoLoginAndCanStillJoinAgain`.
