# Y301: A direct read hid a session's write from `rollout`

## Found by
An independent tester (a model).

## How it showed
A session wrote, and read another key with `Session.Get` 2 s later. Its next query read a late replica, and missed the write.

## Cause
That read dropped the write's part, and only reads through `rollout` left a note: [C205](C205.md)'s fix was incomplete.

## Fix
Once a client has a `Rollout` with primaries, each read and write of its sessions leaves a note. To do so for every session would keep all tokens from ever emptying.

That left the clients with no `Rollout`, whose emptied token is the same as a new session's. So a lack of notes no longer counts as evidence:

- A session that was resumed or used, and has no notes, counts as having just read, in every store.
- Any Go client goes on with the notes of a session that has them.
- Other clients pass the notes to the nodes, which Go clients never do. A node [spoils](Y407.md) the one that vouches for the rest.

Two other ways were rejected. To compare each replica's answer with Freshet's would send it all the reads at any share. To ask the primary how late its replicas are would miss a cascading or disconnected one.

The first attempt took a new session for a used one, since making a note had allocated its holdings. [C214](C214.md)'s script caught that.

## Cost
Those sessions' tokens always have a note. With `Options.Primaries`, a session behind the middleware asks the primary for its first `MaxLag`, and for good if its caller returns no token.

## Test
`TestAReadBesideTheRolloutAlsoKeepsItsSessionOffTheReplicas`, `TestAQueryShowsAWriteThatOnlyAClientWithNoRolloutMadeAndRead` and `TestAReadByAServiceThatMakesNoNotesOutlastsAnOverlappingPoll`.
