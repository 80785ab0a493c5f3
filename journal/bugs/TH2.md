# TH2: Replacing a replica in one reload stopped the shard's reads

Closed by the [interlock](../interlock.md), with which the code that refused was deleted. What follows is of the code before that.

## Found by
Two independent testers (models), as TH2 and TJ5. No release had it.

## How it showed
A new replica took an old one's place in `members`. Every read was then refused with "a standby that is not a member has left", although all were connected and listed.

## Cause
The new replica had been counted as unlisted. The next keeper lowered the count by the growth of the list, which was zero.

## Fix
The census names the members, by a hash of name and URL. The count falls only when an added member is seen to follow, and no further than the connections that are left over.
A replaced member that still follows is now counted. If a standby was already missing, or the count comes from etcd, only a longer list excuses it, as before: a swap must not hide a promotion.
The variant in which a member goes without its name for a while is [TJ11](TJ11.md).

The roll of [TL1](TL1.md) has since replaced the count.

**Still open.** Renaming a standby to `never_promoted` ends its connection. The keepers would see the same if it was promoted and another, with that name, took its slot. An earlier roll followed some renamings, and so
had that hole. The refusal names `freshet promoted`, which ends it.

## Cost
The census carries a hash for each member, in reports, polls and etcd's `past/SHARD`. A swap while a standby is missing, or while no node runs, still needs `freshet promoted`.

## Test
`TestAStandbyMayTakeAMembersPlace` and `TestAReplacedMemberThatStillFollowsIsCounted` failed before. `TestReplacingAMemberExcusesNoStandbyThatHasLeft` guards the other side.
`TestAnUnlistedStandbyMayBeRenamedNeverPromoted` is expected to fail.
So is each case of `TestAnUnlistedStandbyMayComeBack`: a return, a restart of the primary, a renaming and a listing. Each also holds that `freshet promoted` ends the refusal.
