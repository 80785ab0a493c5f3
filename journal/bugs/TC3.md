# TC3: a release at repeatable read missed a write that had got a token

## Found by
An independent tester (a model).

## How it showed
A late writer got its token while the release waited. The take passed, and after step 6 the write was gone.

## Cause
The release read the rows in a snapshot from before it had closed the buckets to tokens.

## Fix
At such a level the first call only releases, and returns NULL. The next reads the rows. The first fix refused those levels, which would have broken scripts on a server with such a default.

## Cost
A second call.

## Test
`TestAReceiptCoversAWriteThatTheReleasesSnapshotLacks`. Without the fix a take with no copy of the write passed.
