# libpq-parameters: a URL that `psql` accepts passed `--check`, and then could not connect

## Found by
An independent tester (a model).

## How it showed
With `keepalives=1`, `hostaddr`, `gssencmode=disable` or nine others in `url`, every connection got `FATAL: unrecognized configuration parameter`.

## Cause
pgx sends a parameter that it does not know to the server, as a setting.

## Fix
Package `libpq` sorts the rest of libpq's parameters into three lists. `hostaddr`, the TLS versions and the revocation lists are honoured. Those with nothing to change are dropped, keepalives among them, since Freshet's own are part of its promises.
Those that ask for a protection or a way to log in that Freshet lacks are refused by name as the file is read. Dropping `sslcrl` or `gssencmode=require` would have been shorter, and would silently weaken a connection.

## Cost
Revocation lists are read at each connection. Unlike OpenSSL, Freshet does not demand a list for every issuer, or a fresh one.

## Test
`TestEachOfLibpqsParametersWorksOrIsRefusedByName`, against a server with TLS.
