# Y802: an interrupted read emptied its session

## Found by
An independent tester (a model).

## How it showed
After a handler had raised during a read, the session read the row from before its write.

## Cause
`Tokens.advance` dropped the old parts and then added the new.

## Fix
A session is one immutable value, which each change replaces in one step. It has no lock.

## Cost
Each change copies the session's parts.

## Test
`test_an_exception_at_any_line_leaves_a_session_as_before_or_as_after`.
