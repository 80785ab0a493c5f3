# A test of probation counted on its other node being prompt

## Found by
One run of the Python package's tests on a crowded machine.

## How it showed
`test_a_slow_node_gets_only_pings_until_it_is_prompt_again` saw five packets of gets at the slow node, and allows four. Release 0.6 reached four in one of 24 runs.

## Cause
In that run of 0.6, gets went to the slow node during its probation. That happens only when the other is silent or on probation too, and a thread on a crowded machine is often over 3 ms late.

## Fix
The test has only the slow node judged. Its limit is the same.

## Cost
None.

## Test
That one.
