# N706: A page's `fetch` to a sibling host missed its own write

## Found by
An independent tester (a model).

## How it showed
Over HTTPS, a page at www. wrote and read at api. with the defaults of `fetch`, which then neither keeps nor sends cookies. 10 of 10 reads missed the write.

## Cause
Only another site's requests were taken to lack their cookies.

## Fix
A sibling host's script that sends no cookie at all reads strictly too. It has no position, so it hears of no loss: see [N504](N504.md).

## Cost
Each read of such a page is strict.

## Test
`TestAScriptOfASiblingHostThatSendsNoCookiesReadsStrictly` fails without the fix.
