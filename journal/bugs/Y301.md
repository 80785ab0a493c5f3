# Y301: A direct read hid a session's write from `rollout`

## Found by
An independent tester (a model).

## How it showed
A session wrote, and read another key with `Session.Get` 2 s later. Its next query read a late replica, and missed the write.

## Cause
That read dropped the write's part, and only reads through `rollout` left a note: [C205](C205.md)'s fix was incomplete.

## Fix
Once a client has a `Rollout` with primaries, each read and write of its sessions leaves a note. To do so for every client would keep all tokens from ever emptying.

## Cost
Those sessions' tokens always have a note.

## Test
`TestAReadBesideTheRolloutAlsoKeepsItsSessionOffTheReplicas`.

## Still open
A client with no `Rollout` leaves no note. If it makes the write and then reads, the token empties, and another process's query may go to a replica within `MaxLag`. No fix was tried beyond the one rejected above.
`TestAQueryShowsAWriteThatOnlyAClientWithNoRolloutMadeAndRead` is expected to fail. It checks `NeedsPrimary`, and has no late replica.
