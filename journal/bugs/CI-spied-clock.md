# CI-spied-clock: a test of the Node.js package took a fake node's reply for a read

## Found by
An independent tester (a model), in one run of the package's tests. It then failed 3 times in 450.

## Cause
"New reads avoid a frozen node" watches every socket's writes, and takes those that contain `t:` for reads. The fake nodes run in the same process, and their replies begin with a clock, whose bytes sometimes spell that.

## Fix
The test counts only writes to the nodes' addresses. It asserts the same.
