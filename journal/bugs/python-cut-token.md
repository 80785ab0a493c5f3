# Django's middleware cut a long token

## Found by
An independent tester (a model).

## How it showed
From about 57 writes in a request, the newest parts were dropped, so their loss was never reported.

## Cause
The strict part stood in for what did not fit, and no failover makes it lost.

## Fix
A long token is joined in the process: keys go, then lower positions, and then each era's tickets become a range. One that is still long is sent whole.

## Cost
A range that spans a failover's lost transactions can give `LOST` though the session's own survived. A token that cannot be joined may be refused by a proxy.

## Test
`test_a_long_token_is_joined_in_a_response_and_in_a_call` and `test_a_joined_token_covers_each_of_its_parts`.
