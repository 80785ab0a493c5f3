# TB2: the token of a write was lost with its redirect

## Found by
An independent tester (a model).

## How it showed
After Post/Redirect/Get through the example for browsers, 198 of 200 pages showed the row before the write.

## Cause
`fetch` follows a redirect by itself, and hides its headers. Go's `Transport` ignored the token of a response from the host of a redirect.

## Fix
A caller that sends `Freshet-Location` gets the redirect's target in that header, and follows it itself. The example does. A cookie would not have worked outside browsers or across origins.
`Transport` adds the other host's token, and still sends it none.

## Cost
One more header to allow across origins.

## Test
`TestTheTokenOfAWriteSurvivesItsRedirect` and `TestTransportKeepsTheTokenOfAWriteAtTheHostOfARedirect`, which both failed before. They use Node's `fetch`; no browser was tried.
