# UA5: a guess in an earlier record was taken for a tie

## Found by
An independent tester (a model), who was asked to break the rule of [TL1](TL1.md).

## How it showed
After an upgrade from 1e2676e, an unlisted standby that the old nodes had guessed to be a member was promoted, and reads were stale.

## Cause
`Guessed` was read as `Pooled`. The test of wrong guesses had been deleted with the guessing, and the test of old records had only a right guess.

## Fix
Guessed seats are not inherited, so their connections are tied anew by the rule. Pools are stored under their own name.

## Cost
A guessed connection that only lingers at the upgrade counts as a stranger's.

## Test
`TestAWrongGuessChangesNoVerdict` is back, with every order of guesses in a record, and failed before. `TestARecordOfGuessedSeatsIsInherited` asked that a guess be trusted. It is now `TestARecordOfSeatsIsInherited`, with a seat that was not guessed.
