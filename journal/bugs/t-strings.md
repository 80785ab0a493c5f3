# t-strings: Each t-string counted as a write

## Found by
An independent tester (a model), by reading.

## How it showed
Under psycopg 3.3, a read that was given as a t-string took a token. It could so be told of another's lost write, as in [Y818](Y818.md).

## Cause
The wrapper could not read its text.

## Fix
It reads the text, with a placeholder for each value.

## Cost
None.

## Test
`test_a_t_string_is_judged_by_its_text` uses a stand-in, since the tests run under Python 3.13. We tried real ones by hand.
