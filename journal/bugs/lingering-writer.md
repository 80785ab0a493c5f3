# A session whose statement failed in node-postgres got the next user's token

## Found by
An independent tester (a model).

## How it showed
A session's write failed in the driver, as when a type's parser throws. It then held the token of whoever used that connection next, and could have been told of that user's lost write.

## Cause
The wrapper keeps a connection's writers until the server says that their transaction has ended. The driver's own errors come after that message, or with none.

## Fix
A statement that fails outside a transaction, and cannot have begun one, gives its session the strict part and is not remembered.

## Test
"a session whose statement failed in the driver gets no token of the connection's next user".
