# extension-schema: ALTER EXTENSION SET SCHEMA gave a table a cached name unseen

## Found by
A model, by reading. A test on a real server then showed it.

## How it showed
An extension's table took a cached table's name with another shard's row in it, and no check ran.

## Cause
The event trigger did not fire for that command.

## Fix
It does, and looks at each table whose catalog row the transaction has written.

## Cost
A scan of `pg_class` after each `ALTER EXTENSION`.

## Test
`TestAnExtensionsTableThatTakesACachedNameIsGuarded` failed before.
