# server-currency: a change of the server's `lc_monetary` goes unnoticed (open)

## Found by
A review (a model), with [late-currency](late-currency.md).

## How it showed
After `ALTER SYSTEM SET lc_monetary` and a reload, a running keeper serves a table with `money` that a new one refuses. That lasts until DDL on a cached table, or the nodes' restart.

## Cause
Nodes take a new catalog only under a new fingerprint, and this setting is not in it.

## Fix
None, and none was built. The fingerprint must be the same on all members at one position, while each has its own setting, which is not in the log. With it in the fingerprint,
a primary that differed from its replicas would have no stream validated, for any table, while a replica's stream went on serving the amounts.
A fix needs a refusal that travels beside the catalog.

## Cost
None.

## Test
`TestTheNextProbeShowsAChangeOfTheServersCurrency`, which is expected to fail.
