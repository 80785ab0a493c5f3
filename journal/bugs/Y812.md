# Y812: the token's query ate notifications

## Found by
An independent tester (a model).

## How it showed
Under psycopg 3.2.3, `notifies()` missed nearly all answers to a session's write.

## Cause
psycopg's code, which read our query's result, took the notifications too.

## Fix
After a commit the wrapper reads results itself, and leaves notifications in libpq unless the application [has handlers](Y902.md). Its queries' notices no longer reach the application either.

## Cost
`notifies()` can see such a notification up to 0.1 s late.

## Test
`test_a_notification_that_comes_during_a_token_is_kept`.
