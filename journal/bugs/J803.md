# J803: `cache.fetch` turned a POST into a GET

## Found by
An independent tester (a model).

## How it showed
`cache.fetch(url, request)` sent a GET with no body or headers.

## Cause
The options were copied by spreading, which skips getters.

## Fix
Each option that `fetch` knows is read by name.

## Cost
None.

## Test
"fetch takes a Request as either argument", in clients/node/test/http-rules.test.ts.
