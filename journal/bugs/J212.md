# J212: A reload took a certificate that nobody trusted

## Found by
An independent tester (a model).

## How it showed
It was signed by an authority that `tls.ca` lacked. No new client could then connect.

## Cause
A node's own certificate was never verified, and a reload only tried to dial out.

## Fix
The file's check verifies it against `tls.ca`. A reload also refuses one that fails at an advertised host, or under the system's authorities, where the old one passed.

## Cost
A file whose `tls.ca` lacks the node's own authority is no longer valid.

## Test
A case in `internal/config/reload_test.go`, and `TestAReloadKeepsACertificateThatTheNewOneCouldNotReplace`.
