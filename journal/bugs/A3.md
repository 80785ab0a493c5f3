# A3: a reload ignored secrets and certificates, and said that it had reloaded

## Found by
An independent tester (a model).

## How it showed
A renewed certificate or secret was not used after `SIGHUP`, and `--check` passed an expired certificate.

## Cause
A reload took only the store's settings and the database passwords.

## Fix
A reload takes secrets and certificates, and lists what it took and what it ignored. An expired certificate is a mistake in the file. A `SIGHUP` that comes during a join is kept until the node has joined.

## Cost
None measured.

## Test
`TestSecretsAndCertificatesRotateWithNoFailedConnection` failed when a reload kept the old ones, and `TestAHangupDuringAJoinIsNotLost` when the signal was discarded. The tester's script holds.
