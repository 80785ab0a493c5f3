# late-currency: a change of a role's or the database's `lc_monetary` went unnoticed

## Found by
A review (a model), while fixing [scout-currency](scout-currency.md).

## How it showed
After `ALTER ROLE` or `ALTER DATABASE ... SET lc_monetary`, a running keeper served a table with `money` that a new one refused. In yen, amounts would be 100 times too small.

## Cause
The catalog was read again only when its fingerprint changed, and these settings were not in it. Nor does a session take them after it has begun.

## Fix
They are in the fingerprint and in the sign that each probe reads. A probe whose session is older than the change connects again before it trusts a catalog.
A change of the server's own setting is [server-currency](server-currency.md).

## Cost
Each probe reads `pg_db_role_setting`. Such a change ends the probes' sessions, so fills pause while the budget locks are taken again.

## Test
`TestTheNextProbeShowsAChangeOfARolesOrTheDatabasesCurrency`. It fails without the fingerprint's part, and without the new session.
