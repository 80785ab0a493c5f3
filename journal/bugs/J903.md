# J903: A read that had lost its session hid a lost write (open for jobs)

## Found by
An independent tester (a model).

## How it showed
A failover undid a user's write. A rate limiter ran the user's next read in a finished session, and it gave the older row with no 409.

## Cause
Such a read was strict, but carried no open session's token, so no node could see the loss.

## Fix
Once its row has come, the read asks for the key again with the joined tokens of all open requests and the sessions within them. If that shows a loss, it asks for each session by itself, and is refused.
A request that has lost a write and then fails with a status from 500 up gets 409, and only that uses the loss up.

| Option | Verdict |
| --- | --- |
| Throw `write_lost` | The read may be a job's or a stranger's, who would be told of a loss that is not theirs. |
| Give the row, and make the response 409 | The handler would have acted on the older row. |
| Find the session that waits for the read | A queue resolves a promise of its own, so no hook shows who waits until the result has been given. |
| **Refuse** | Chosen. It is right whoever asked. |

**Still open:** a watch or a `cache.fetch` that has lost its session carries only the strict part, and so can show the older row first. So can any such read for a job, as in 0.6: to heed a job's loss [refused reads without end](J912.md).

## Cost
While one of those sessions holds a write's token, such a read is two gets, not one, and looks at each of those sessions. On a crowded machine the median of 200 was 3.7 ms with one of them, as with none, and 7.7 ms with 100.
While one of them has a lost write that it has not been told of, all such reads of that shard are refused, a job's too. A caller can prolong that by keeping a request open. A token that the nodes refuse has the same effect. Reads in a session are not affected.
A handler that retries the refusal gets its 409 only when it gives up, and one that hides it behind a lower status is refused again at the user's next request.

## Test
"a user whose read has lost its session hears of a lost write once, before any row", and the one after it, in clients/node/test/http-rules.test.ts. Two there show what is open, and are expected to fail: "a job whose read has lost its session..." and "a call of another service that has lost its session...".
