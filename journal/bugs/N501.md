# N501: One process locked out a visitor with no login cookie

## Found by
An independent tester (a model).

## How it showed
A page made 60 requests at once, which read live rows on 8 shards. Chromium then held 10 KB of cookies, and nginx refused it.

## Cause
Such a browser's cookies were merged only if they named the same shards.

## Fix
They are merged whatever they name, once they pass 1,600 bytes: see [Y410](Y410.md).

## Cost
A crowd of first visitors with no cookie can now get each other's shards.

## Test
`TestOneProcessDoesNotLockOutAFirstVisitor`.
