# UC1: A dead primary's unsent log got misses refused

## Found by
An independent tester (a model).

## How it showed
Under `quorum`, with a `restore_command` on the replicas, the primary died with a record that it had not sent. Strict misses were refused until the promotion, and under `ANY 2` all misses. Rows that were loaded meanwhile were dropped.

## Cause
The fix of [archived-commit](archived-commit.md) keeps a fill's bound one byte on if some member has more log. It counted the dead primary's last sample, and no stream could reach that byte.

## Fix
Only members that answer after the fill count, as was meant.

## Cost
What is open of archived-commit no longer depends on whether a probe saw the commit before the primary fell silent. A fill from a replica with an archive and no receiver always waits for a probe.

## Test
`TestWhatADeadPrimaryLeftUnsentDoesNotRaiseAFillsBound` failed before. The tester's script holds now, for both lists.
