# UQ4: a new primary that acknowledges alone was forgotten when the nodes restarted out of its reach

## Found by
An independent tester (a model).

## How it showed
Under `acks: quorum`, a member in service was promoted without `synchronous_standby_names`, was read from, and went dark. After a restart of all nodes, 1,202 of 1,202 reads returned the old primary's row.

## Cause
The primary of the newest history was nobody's rival, so nothing was handed on ([UK7](UK7.md)). A new keeper took the old history from the other two members, which made a quorum.

## Fix
While that primary can acknowledge without a member in service, keepers report it as a second primary against each other history that a member shows. So the claim binds only a keeper that is on such a history.
It ends as other such claims do: the member answers, is marked out or is removed, or the history moves on. `freshet promoted` for another member ends it too, on a keeper whose history is the earlier one.

A primary that has gone back to waiting for members in service is no longer reported, although none may have followed it yet. A tester then showed that this gives stale reads ([US1](US1.md)).

## Cost
A restart of the nodes no longer ends this refusal. A keeper that hears of the promotion before its own probe finds it gives no proof in between.

## Test
`TestANewPrimaryThatAcknowledgesAloneBindsKeepersThatCannotReachIt` failed without the fix. On real processes the tester's script gave no stale read after a full or a rolling restart.
`freshet member out` and `freshet promoted` each ended the refusal, also across another restart.
