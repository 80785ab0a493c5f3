# set-back-reload: After a primary's clock was set back, a reload passed for none (partly open)

## Found by
A model, as a lead from [H503](H503.md). Tests on real servers then showed it. They replace PostgreSQL's functions for the time, and set no real clock.

## How it showed
A list of synchronous standbys was set while the checkpointer stood still, and a commit returned with no standby. The prober believed the list, and so would a token.

## Cause
A load time before the server's start meant that it had never been reloaded. In a new session, one before the last session's meant the same reload.

## Fix
The first now takes a time within 5 s before the start. The second takes one within 5 s, and only if the last session had reloaded by itself. Any other time is a reload.
A reload that the set-back clock dates to those very seconds still passes, unless the prober's session sees it. No query shows a reload but by its time.

## Left (open)
`freshet.commit_waits` takes a checkpoint with a later date for proof that the checkpointer has reloaded. One from before the step has such a date, once the clock has caught up with it.
It also sees that commits wait at that moment. So it errs only if the checkpointer has been held up all that while, and then reads a list that `ALTER SYSTEM` has emptied with no reload.

A reload has no position in the log. Two ways round that were weighed, and neither was built:

| Evidence | Against it |
| --- | --- |
| A checkpoint that begins after this session has seen the reload | Each new keeper would wait for one. A `CHECKPOINT` straight after a reload would count only by chance. |
| Only the checkpointer's sleep | It takes a superuser's set-up, and a busy checkpointer does not sleep for minutes. |

## Cost
A server that takes over 5 s from reading its settings to starting is treated as reloaded. Without a superuser's set-up, that is [a doubt until a checkpoint](reload-doubt.md).

## Test
`TestAReloadIsDoubtedThoughTheClockHasBeenSetBack` and `TestAReloadBetweenTwoSessionsIsDoubtedThoughTheClockHasBeenSetBack` failed before.
`TestACheckpointFromBeforeTheClockWasSetBackIsNoEvidence` is expected to fail.
