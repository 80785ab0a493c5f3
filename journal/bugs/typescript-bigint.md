# The JavaScript examples rounded a `bigint`

## Found by
A trial of the manual as a new user (a model).

## How it showed
A rider's `current_trip_id` was 1792000031379712216. The TypeScript example's `Session` gave 1792000031379712300, so the next read was of another key.

## Cause
`JSON.parse` makes every number a float. The example's id was 42, so its test could not notice. The Keyv example did the same.

## Fix
Both parse rows with `parseRow`, which gives an integer past 2^53 as a string, as the `pg` driver gives a `bigint`. A reviver's `context.source` would be shorter, but Node.js 20 lacks it.
The PHP example does so past 2^63, which only a JSON column can hold. Python and Go were exact.

Writing a `bigint` as a string in the row was rejected: it would change what every released reader gets.

## Cost
An id's type is `number | string`.

## Test
`make test-clients` runs the TypeScript, Python, Keyv and PHP examples on a row with such an id, and compares the id that they print.
