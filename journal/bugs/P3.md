# P3: a storm of TLS handshakes let almost no client in

## Found by
An independent tester (a model).

## How it showed
Of 5,000 clients that gave up after 1 s, 74 connected in 14 s.

## Cause
Handshakes were unbounded, and redials never backed off.

## Fix
In 8e69c2d. Handshakes take turns, newest first, and redials back off. See [overload](../overload.md).

## Cost
A redial can wait 600 ms.

## Test
`TestTheNewestHandshakeGoesFirstAndSomeProcessorsStayFree`. The fix and the test came together in 8e69c2d, and the test was not seen to fail apart from it.
