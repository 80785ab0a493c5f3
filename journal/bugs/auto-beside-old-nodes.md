# Setting `copies: auto` too early cut a node of release 0.5 off

## Found by
An independent tester (a model), with a reload in a cluster of both releases. No release had it.

## How it showed
The reload succeeded. The older node could not read the cluster's settings, stayed a member with its former ones, and began to act as a keeper. Only the changelog warned of this.

## Fix
A file with `copies: auto` is refused while another member is of release 0.5, and the error names that node.

## Test
`TestAutoIsNotPublishedWhileANodeCannotReadIt`.
