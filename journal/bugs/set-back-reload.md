# set-back-reload: After a primary's clock was set back, a reload passed for none

## Found by
A model, as a lead from [H503](H503.md). Tests on real servers then showed it. They replace PostgreSQL's functions for the time, and set no real clock.

## How it showed
A list of synchronous standbys was set while the checkpointer stood still, and a commit returned with no standby. The prober believed the list, and so would a token.

## Cause
[The evidence that commits wait](K8.md) took five orders from the server's clock. A first fix narrowed two of them to 5 s, and left the rest.

## Fix
The time of a reload is only its name. Orders come from counters:

| It went by dates | Now |
| --- | --- |
| A checkpoint began after the reload | The session notes the log's end when it first has the reload. It then needs two steps of the checkpointer: two reports of its work, or one and a checkpoint whose redo position is past the note. |
| A waiting commit began after that checkpoint | Its transaction id is later than those steps. |
| The files are older than the reload | No evidence. The flag or a waiting commit takes its place. |
| A new session's reading, up to 5 s before the last one's, is the same reload | Only an equal name is. |
| A reading in the 5 s before the start is no reload | Where the flag can be read, it must be set, and the checkpointer must be asleep. |

A redo position alone is not enough: the checkpointer can stall between its look for a reload and the start of a fast checkpoint. In PostgreSQL's source it looks again just before each report, so two steps have a look between them.
Reports also spare a new keeper the wait for a whole checkpoint, since one that is spread reports every 0.1 s. That wait was why positions had been turned down before.

## What is assumed
Without the flag, as under a plain role's set-up, these two histories show the same to every query:

1. The server read its list, started 1 s later, and has had no reload.
2. It started with no list. Its clock was set back to before that start, and a reload set the list in the very seconds before it. The checkpointer is busy.

To doubt both would leave each such primary with no quorum from its start until a checkpoint and a later commit, and an idle one for good.

## Cost
A keeper's first new session after a reload needs evidence again. Without the flag, a new keeper can no longer use a checkpoint from before its time, and an idle shard needs a commit even under a superuser's set-up.
A session's first token that has to wait seeks the evidence also on a server that has had no reload.

## Test
`TestACheckpointFromBeforeTheClockWasSetBackIsNoEvidence` and `TestAReloadThatSeemsToPrecedeTheServersStartIsDoubted` failed before, as did the two other tests of that file before the first fix.
