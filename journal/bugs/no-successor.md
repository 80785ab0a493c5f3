# no-successor: A failover just after a cut needs a command

## Found by
The simulator: seed 17151571 of `TestRandomFaultsBesideAMemberThatStaysDead` at e8218b0.

## How it showed
1. The only node is cut off from all members. When the cut ends, the primary answers first, and the record loses both successors.
2. The primary dies before the record can take them back. A replica is promoted, and the other follows it.
3. etcd is down, and then the keeper is replaced. The new one finds a promotion that is over 2 s old, of a member that is no successor.

Reads stay refused. The refusal names `freshet promoted`, which ends it.

## Cause
To that keeper, both replicas may have been split off during the cut, while the primary took writes.

## Fix
The record dates the primary's last answer (`proof/lastseen.go`), when it strikes a successor off, and when the primary falls silent beside a standby that is none. The note goes once the primary has answered for 2 s more.
A promotion after it is a failover, unless the primary answers as one again. Either of two things shows that order:

- The fork is at or past the end of the primary's log, as noted, and [no date speaks against it](W501.md).
- The promotion is younger than the note. The note has each member's clock, and its age is the least that any of those has run since. So no two clocks are compared, and one that leaps ahead is outvoted.

The first fix had only the fork, and only for the members just struck off. A replica that lagged still needed the command, as in seed 19100172.
That seed then still failed, because a replica's answer had taken 2 s, and put its clock that far ahead. Only prompt answers are now read for it.
On real servers a lone listed primary got no note at first, since only an answer made a keeper look at the record.
One draft moved seed 168 of `TestRandomPromotions` onto [false-lost](false-lost.md): twins with no interlock, whose runs a keeper reported in turn. No note had a part in that.
To keep successors for longer, with no such test, would admit a copy that was split off.

## Cost
One more write to etcd for each replica that falls silent, and for a primary that does so with an unlisted or silent standby, or with none.
A side copy passes for a failover if its clock leapt ahead out of sight, the primary is down, and no other member answers.

## Test
`TestAFailoverIsAdmittedWhoseReplicasWereHeardLast` and `TestANewKeeperTellsAFailoverToALateReplicaFromASideCopy` failed before. [D205](D205.md) has what is left.
