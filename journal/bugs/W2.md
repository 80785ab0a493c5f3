# W2: A Go session went back after a multi-get

## Found by
An independent tester (a model).

## How it showed
One node lowered the token to what it had proved, and another returned a newer row with the token unchanged. The session kept the lower.

## Cause
An answer that left its token as it was did not renew it.

## Fix
An answer replaces only the tokens that its own read was sent with.

## Cost
None known.

## Test
`TestAMultiGetDoesNotLowerTheSession`, which is the tester's case. The simulator fails with the flaw `replace`.

Since [covered-read](covered-read.md), a node adds a part for the row in that history, so the client's rule alone no longer decides it: 2,000 seeds passed without that rule.
The rule stays for nodes of release 0.5, and `TestAnAnswerDoesNotLowerWhatAnotherReadReliedOn` fails without it. The flaw now removes both.
