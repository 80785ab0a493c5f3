# UQ3: marking a promoted member in, while it was out of reach, put reads back on the old primary

## Found by
An independent tester (a model).

## How it showed
Under `acks: quorum`, a marked member was promoted and went dark. After `freshet member in`, 705 of 720 reads returned the old primary's row, strict ones too.

## Cause
The claim against the member ([UK7](UK7.md)) ended when its mark changed. The other two members then made a quorum.

## Fix
The claim lasts until the member has answered in service, or the shard's history is its own or descends from it. `freshet promoted` for another member disowns it, and for the member itself does not.

## Cost
Reads stay refused after such a `freshet member in`, until the member answers or `freshet promoted` names another.

## Test
`TestMarkingAPromotedMemberInSettlesNothingUntilItAnswers` failed without the fix. On real processes the tester's script gave no stale read, and `freshet promoted` ended the refusal, also across restarts of all nodes.
