# scout-currency: a scout overlooked all writes to a table with a `money` column

## Found by
A review (a model), while fixing TB9.

## How it showed
With `ALTER DATABASE ... SET lc_monetary`, to anything but `C`, a scout named no key of a table that has `money`. Nodes would have kept its old rows.

## Cause
A scout skips the tables that are refused under its fingerprint. Whether `money` is refused depends on the session's currency, which is not in the fingerprint, and
a scout's session has `C` where a probe's has the database's. So the scout took a table for refused that was being served.

## Fix
A scout loads the catalog with no regard to the currency, since it reads only keys. No other refusal depends on the session.

## Cost
None.

## Test
`TestAScoutFindsWritesToATableWithMoneyInAnyCurrency`. Without the fix the scout found nothing.
