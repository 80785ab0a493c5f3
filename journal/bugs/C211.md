# C211: The browser script dropped one store's token

## Found by
An independent tester (a model).

## How it showed
With two stores on one server, a token of over 2 KB lost all parts of one of them.

## Cause
The script kept the highest LSN of each log, as the protocol's page allowed. But only the top 16 bits of that field tell such stores apart.

## Fix
Both now keep the highest for each value of those bits.

## Cost
None.

## Test
`TestTheExampleKeepsBothStoresOfOneServerInALongToken`.
