# J207: An idle redis-py never found the new pods

## Found by
An independent tester (a model).

## How it showed
After a roll that it had slept through, all its reads failed, though the Service answered.

## Cause
By default redis-py replaces the address that it was given with those in `CLUSTER SLOTS`, and a roll ends all of those.

## Fix
The manual now gives `dynamic_startup_nodes=False`. No node can mend it: the client contacts none while the old addresses last, and the only way into its list would be to name the Service as a holder of slots, which leads to any pod.
Only addresses that outlast a roll would spare the setting. For that the chart would need a StatefulSet, [which cannot warm a new pod before the old one leaves](../kubernetes.md).

## Cost
A setting.

## Test
The client's tests in `test/clients` run with the setting. None of them rolls the nodes.
