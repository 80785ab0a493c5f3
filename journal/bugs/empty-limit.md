# empty-limit: a workload's limit with no value was dropped

## Found by
An independent tester (a model).

## How it showed
With `min_absorbed: ,` in an `expect`, the bench ran and passed without that limit. A quoted number gave only the library's "cannot unmarshal !!str".

## Cause
YAML reads an empty value as null, and the library decodes that as if the key were absent. Only required keys were checked for it.

## Fix
An empty value is an error for every setting, and in every list. A bare `faults:` still lists none. Text in place of a number is named with its key. Both checks, and those of ranges, now follow aliases.

## Cost
None.

## Test
The new cases of `TestMistakesAreNamed`, which failed before.
