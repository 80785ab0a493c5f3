# A test left out cursors whose commit fails

## Found by
The test that compares a wrapped client with a plain one, with seed 11.

## How it showed
The test hung, and such cursors were taken out of it. We blamed a second Sync, which was wrong.

## Cause
pg-cursor 2.22 ignores an error that comes after its last row, so its read never ends. That is so on a plain client and on a wrapped one, and both then answer the next statement.

## Fix
None in the package. The test takes the error from the cursor's `handleError`, and has those cursors again.

## Cost
None.

## Test
"a cursor whose commit fails leaves its connection in step", and the seeded tests after it, in clients/node/test/invisible.test.ts.
