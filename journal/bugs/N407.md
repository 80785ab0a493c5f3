# N407: A primary took a session behind its replica

## Found by
An independent tester (a model).

## How it showed
A replica showed a commit that still waited for a stalled synchronous one. The session's next query went to the primary, and gave the row from before.

## Cause
A primary was taken to show all that any replica has.

## Fix
After a replica's answer, the key's primary must show all that was logged by then, as after a read from Freshet. If it has not said so in half a second, the query runs for both servers, and is refused unless they agree.

## Cost
A look at the primary's locks at each such move. Beside a long statement that writes, these reads take half a second more, and are refused while the replica lacks their row's last change.

## Test
`TestAPrimaryDoesNotTakeASessionBehindItsReplica`.
