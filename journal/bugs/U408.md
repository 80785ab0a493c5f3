# U408: Beside def741c's nodes, one miss cost up to four origin reads

## Found by
An independent tester (a model), on six nodes of both releases under the old set-up.

## How it showed
100 cold lists, each read by 12 clients at once, cost 112 to 439 origin reads, and over 200 in 4 runs of 7. With only new nodes they cost 100. No answer was wrong.

## Cause
Probably [mixed-fingerprints](mixed-fingerprints.md), since a node rejects a fill that has the other keeper's fingerprint. That is by reading only.

## Fix
None of its own. After that bug's fix, five runs cost 103, 104, 100, 100 and 100 reads. They were held to four cores, and the earlier code was not run that way.

## Test
No test yet runs both releases under such a load.
