# G304: A YAML tag made a variable's name the secret

## Found by
An independent tester (a model), on real processes.

## How it showed
`read: !env FRESHET_READ` passed `--check`, and the password was `FRESHET_READ`. Settings after an empty second document were ignored too.

## Cause
Values were taken without a look at their tags, and only two documents were read.

## Fix
Any tag but YAML's own is a mistake. All further documents must be empty.

## Cost
A file with such a tag no longer loads.

## Test
`TestNoPartOfAFileIsSilentlyIgnored`, which failed without the fix.
