# TI9: the browser example dropped the method, headers and body of a Request

## Found by
An independent tester (a model).

## How it showed
Given a `Request`, it sent no `Authorization`. After a 307 it sent a `GET` with no body, and the caller saw 200 for a write that was never made.

## Cause
It looked only at the second argument of `fetch`.

## Fix
A `Request` is first turned into the URL and options that it stands for.

## Cost
The body of a `Request` is read into memory before it is sent.

## Test
`TestTheExampleSendsARequestObjectAsFetchDoes` compares the example with `fetch`. It failed before.
