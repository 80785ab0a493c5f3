# W503: A restarted side copy was admitted after its primary's restore

## Found by
An independent tester (a model), on real processes. It is what the first fix of [W501](W501.md) left.

## How it showed
As there, under a set-up that is not a superuser's. The copy restarted out of sight, was admitted, and strict reads gave its old rows.

## Cause
Its promotion then had only the restart's date, which could not speak against the fork.

## Fix
The fork counts only beside an exact date.

## Cost
A failover of vague date to an unlisted or unreached standby needs `freshet promoted`.

## Test
The case "out of sight, and restarted" of `TestASideCopyIsNotNamedBecauseThePrimaryWasRestoredToBeforeItsFork` failed before.
