# W12: a removed column, a password or a key could leak, and `tls` and `AUTH` were accepted to no effect

## Found by
A review (a model).

## How it showed
Nodes replaced with narrower `columns` still served the old ones. A reload that added `tls` said "reloaded". Errors quoted secrets. A public HTTP response named the keys read.
Any `AUTH` got `OK` without `auth`.

## Cause
Five separate omissions.

## Fix
A file that leaves out a column takes effect with its first node. A reload names what needs a restart, and fails. No error quotes a value that could be a secret.
The token of a response that may be cached in public names shards, not keys. `AUTH` fails where no secret is set.

## Cost
Clients of a node without `auth` must send no password.

## Test
`TestANewNodeNeverServesAColumnThatItsFileLeavesOut`, `TestAReloadSaysWhatItIgnored`, `TestMistakesDoNotQuoteSecrets`, `TestNoKeyReachesASharedCache` and a check in
`internal/edge/server_test.go`. The testers' five scripts hold. It was fixed in 8e69c2d; the tests were not seen to fail.
