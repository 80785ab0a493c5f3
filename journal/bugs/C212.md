# C212: A write's error was `Retryable`

## Found by
An independent tester (a model).

## How it showed
The function of a `Write` returned a refused read's error.

## Cause
`Retryable` looked through the write's error to its cause.

## Fix
It is false for any error of a write.

## Cost
None.

## Test
`TestNoErrorOfAWriteIsRetryable`.
