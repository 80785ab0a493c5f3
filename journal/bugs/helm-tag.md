# helm-tag: Under Helm, a variable's name still became the secret

## Found by
A model, as a lead after [G304](G304.md).

## How it showed
`read: !env READ` in the chart's values was rendered as `read: READ`, which a node takes for the password.

## Cause
Helm drops a tag before the chart sees the value, so the node's check for tags never met it.

## Fix
The chart refuses a secret that is a bare text. It also refuses `zone: ZONE`, which is what is left of `!env ZONE`.

## Cost
A literal secret in the values must be written as `{value: TEXT}`.

## Test
`TestATagInTheValuesDoesNotMakeANameTheSecret` failed before.
