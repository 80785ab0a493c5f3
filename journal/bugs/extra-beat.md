# extra-beat: A slow prober could vouch for a reload for which it had no evidence

## Found by
An independent tester (a model), by reading the fix of [new-keeper-doubt](new-keeper-doubt.md). The extra beat was then shown on a real server, but no stale read was staged.

## How it showed
Three beats vouch for a new session's settings, since a prober without evidence was to post at most two after a reload. It could post three:

1. Its backend stalls in a query that began before the reload, and posts that beat after the new session has first listened.
2. Its next glance beats, and finds the reload.
3. That glance took over 0.15 s, so the full reading that follows beats too.

The new keeper would then believe a list of standbys that the checkpointer may not have read, so that commits need not wait for it.

## Cause
A glance that found a reload left it to the full reading to end the evidence, and that one's beat precedes its look at the settings.

## Fix
A glance ends the evidence itself.

## Test
`TestAProberBeatsNoMoreOnceAGlanceHasShownItAReload` failed before.
