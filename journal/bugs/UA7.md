# UA7: a keeper that missed `freshet promoted` brought the refusal back

## Found by
An independent tester (a model), who was asked to break the rule of [TL1](TL1.md).

## How it showed
One keeper was paused during the command, which succeeded. After a rolling restart, all reads were refused.

## Cause
Nothing carried the word to that keeper, and a new keeper prefers the census with more strangers.

## Fix
The census says when the operator last spoke, and which strangers had left by then. Nodes keep the census with the latest word and pass it on in each poll, and a keeper forgets just those strangers.
Repeating the notice late was rejected, since it would cover a standby that left afterwards.

## Cost
etcd's record and the nodes' messages gain `Word`, with at most 64 connections.

## Test
`TestAKeeperThatMissedTheOperatorsWordLearnsWhatItCovered` failed before. `TestAWordThatComesLateCoversNoStandbyThatHasLeftSince` guards the other side.
