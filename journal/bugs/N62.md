# N62: `doctor` ignored marks

## Found by
An independent tester (a model).

## How it showed
After `member out`, which it had advised, it gave the same fault.

## Cause
It examined the file alone.

## Fix
In 8e69c2d. It reads the cluster's marks from etcd. A node without etcd has them only in memory, so `doctor` later came to ask the node that its file describes.

## Cost
None.

## Test
`TestTheDoctorsAdviceToMarkAMemberOutEndsItsFault`, which fails at c2c423e.
