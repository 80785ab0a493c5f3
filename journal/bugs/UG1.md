# UG1: a keeper that was paused did not learn of a standby that the other saw leave

## Found by
An independent tester (a model), who was asked to break the rule of [TL1](TL1.md).

## How it showed
One keeper was paused while an unlisted standby connected and was promoted. Once it ran again, plain and strict reads at both nodes gave the old primary's rows.

## Cause
A keeper took another's strangers only until it had its own census, and nodes follow whichever keeper has proofs. A node also passed on only the census that came last, which could always be the unaware keeper's own.

## Fix
A running keeper enrols each stranger that another keeper of its timeline misses, unless it sees that connection itself or has tied it. A census from before the operator's latest word is not used for this,
so that a pardon stays ([UA7](UA7.md)). A node polls a keeper with the other one's census while that misses a standby.

The news takes a poll to arrive. Until then the unaware keeper can still make proofs.

## Cost
One keeper's refusal is now the shard's. So a replica's connection that only one keeper could not tie, and that then ends, needs `freshet promoted`. No format changes.

## Test
`TestAKeeperLearnsOfAStandbyThatOnlyTheOtherSawLeave` failed before. `TestAKeeperJudgesAStandbyThatItSeesByItself` guards the other side, and `TestAKeeperIsToldOfAStandbyThatTheOtherMissesWhicheverReportedLast` the node's part.
