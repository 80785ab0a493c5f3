# server-currency: a change of the server's `lc_monetary` went unnoticed

## Found by
A review (a model), with [late-currency](late-currency.md).

## How it showed
After `ALTER SYSTEM SET lc_monetary` and a reload, a running keeper served a table with `money` that a new one refused. That lasted until DDL on a cached table, or the nodes' restart.
A table that was refused stayed so after the setting had been put right.

## Cause
Nodes took a new catalog only under a new fingerprint, and this setting is not in it.

## Fix
Each probe reads the setting, and loads the catalog again when it changes. Keepers go by the primary's verdict, and send it in every report. A node refuses the table while any keeper does.

Putting the setting in the fingerprint was rejected. That must be the same on all members at one position, while each has its own setting, which is not in the log.

## Cost
One more value in each probe, and a list in each report that is normally empty. Neither was timed.

## Test
`TestMoneyIsRefusedWhileTheServersCurrencyDiffers`, on real processes, fails if nodes ignore the verdict. `TestTheNextProbeShowsAChangeOfTheServersCurrency` failed before.
