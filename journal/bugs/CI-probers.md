# The tests of probes lost their sessions when they were slow

## Found by
A model, which ran the tests on a machine with a load average of about 250.

## How it showed
In `TestOneProberAtATimeHoldsEachLock`, the second prober got both locks just after the first had held them.

## Cause
By reading: the test was wrong. A member ends a prober's session after one silent second, and so frees its locks. The test allowed for no such pause between two steps.
Six others had lifted that limit for themselves.

## Fix
A test's prober keeps its session. That is stricter, since a new session sees everything anew and could hide a change that the old one had missed. The three tests of a session's end have the real lifetime.

## Cost
None.

## Test
The package's tests, 15 times under the race detector.

## Not traced
In one of those runs, the server of `TestTCPAloneFreesTheLocksOfANodeThatIsCutOff` was gone a second after its set-up, as one was in [K13](K13.md). Its log had no word of a shutdown, and the kernel's none of a crash or a lack of memory, which leaves SIGKILL.
We found no test that sends that to an id which may be stale. The machine was shared with scripts that kill servers, and went through all its process ids every 25 s.
