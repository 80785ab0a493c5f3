# TN2: `Key` spelled a 16-byte id that is stored as text as a UUID

## Found by
An independent tester (a model).

## How it showed
With an id type of 16 bytes whose `Value` is text such as `usr_01...`, an existing row read as absent.

## Cause
The shape of a UUID was looked for before `driver.Valuer`.

## Fix
A value that gives its driver text is that text. The usual UUID types give their canonical text, so their keys are as before.

## Cost
None.

## Test
`TestKeySpellsEachKindOfValue`, which failed with such a type.
