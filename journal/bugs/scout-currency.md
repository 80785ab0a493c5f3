# scout-currency: a scout, or one keeper's stream, overlooked all writes to a table with a `money` column

## Found by
A review (a model), while fixing TB9.

## How it showed
With `ALTER DATABASE ... SET lc_monetary`, to anything but `C`, a scout named no key of a table that has `money`. Nodes would have kept its old rows.

## Cause
A scout skips the tables that are refused under its fingerprint. Whether `money` is refused depends on the session's currency, which is not in the fingerprint, and
a scout's session has `C` where a probe's has the database's. So the scout took a table for refused that was being served.

A stream skips such tables too. If a role was given another currency and one keeper then restarted, it refused a table that nodes still served by the other's word.

## Fix
A table that is refused only for its currency keeps its plan, and streams and scouts read its changes. No other refusal depends on the session.
The first fix had only the scout ignore the currency, which left the stream.

A change of `lc_monetary` itself is [late-currency](late-currency.md).

## Cost
None.

## Test
`TestAScoutFindsWritesToATableWithMoneyInAnyCurrency`. Without the fix the scout found nothing.
`TestATableThatIsRefusedForItsCurrencyIsStreamedAllTheSame`. Without it the stream brought nothing.
