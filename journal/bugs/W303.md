# W303: A side copy was listed during a cut, and stopped the shard afterwards

## Found by
An independent tester (a model), who tried to break the fix of [J202](J202.md).

## How it showed
A copy's Patroni was still in the file. While the nodes were cut off from the members, they listed the copy. Afterwards every read was refused for a second primary.

## Cause
The fix of J202 listed any leader of the shard's database system once the known servers were silent.

## Fix
Only an answer that has a former member counts.

## Cost
Former members are remembered in a keeper's memory. After its restart, such a leader must be listed under `members`, as `status` says.

## Test
`TestACopyThatWasNeverAMemberIsNotListedWhileTheMembersAreSilent`, which failed without the fix.
