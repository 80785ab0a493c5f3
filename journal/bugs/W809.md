# W809: A forwarded read with a bad token got `TRYAGAIN`

## Found by
An independent tester (a model), on real processes.

## How it showed
Under `copies: auto`, a client that is not in cluster mode sent a damaged token. The key's holders answered `ERR`, and the other nodes `TRYAGAIN`, however often it was repeated.

## Cause
`Forwarder.Read` parses the token itself, and took that error for a failure to reach a holder.

## Fix
A token that does not parse is a wrong request, as it is on a holder. It is judged before the forwarder connects.

## Cost
None.

## Test
`TestAMalformedTokenIsAWrongRequestWhetherOrNotAHolderAnswers`.
