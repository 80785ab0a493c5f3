# N404: A slow response's cookie hid a browser's write

## Found by
An independent tester (a model).

## How it showed
A long poll ended 5 s after a write, and the next query read a replica that lacked it.

## Cause
The poll's old note overwrote the write's. The process had known that note for longer than `MaxLag`.

## Fix
A response that changes a note's cookie first makes a new note. Whichever response comes last, no process has seen its note before.

## Cost
At most one more note for each store.

## Test
`TestASlowResponseLeavesNoNoteThatItsProcessKnewBefore`.
