# V814: a large row on a slow link stopped all of a client's watches (open)

## Found by
An independent tester (a model).

## How it showed
Over 12 Mbit/s, a Python client watched a small row and one of 3.5 MB, which `get` fetched in under 3 s. The large row never came, and the small one was current only for moments.

## Cause
`Watcher._tick` hangs up 1.5 s after a call, even while the reply is arriving. The next connection asks for the same row. The Node.js package has the same rule. The Go client counts from the last byte.

## Fix
None yet. Count from the last byte in both packages. The lease would still end during the transfer, so the other watches would be told once that they are not current.

## Test
Python's `test_a_link_is_kept_while_its_reply_is_arriving` is expected to fail. The Node.js package has no such test.
