# W501: A side copy was admitted because the primary had been restored to before its fork

## Found by
An independent tester (a model), on real processes. The second fix of [no-successor](no-successor.md) had caused it.

## How it showed
B was split off. A wrote on, was restored from an earlier snapshot, wrote, and stopped. A restarted node admitted B, and strict reads gave its old rows.

## Cause
A fork past the end of the primary's log was taken to be later than that end, even against an exact date.

## Fix
The fork counts only if the promotion has an exact date, at most 2 s before the note.
At first a vague date would do, unless a keeper had seen the fork. The same tester showed, as W503, that a copy which restarts out of sight then passes, under a set-up that is not a superuser's.
If no clock in the note answers, the date is held against the old primary's clock. That can only refuse.

## Cost
A failover to a standby that no keeper ever saw needs `freshet promoted`, if no other member answers and its clock is over 2 s behind the old primary's.
So does one to an unlisted or unreached standby whose promotion has no exact date.

## Test
`TestASideCopyIsNotNamedBecauseThePrimaryWasRestoredToBeforeItsFork` failed before.
