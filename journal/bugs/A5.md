# A5: `--check` passed an address that could not work

## Found by
An independent tester (a model).

## How it showed
`advertise: ${POD_IP}:7400` passed, and was used as it stood.

## Cause
Addresses were checked only for a port.

## Fix
In 8e69c2d. Variables are expanded, and other forms are refused.

## Cost
None.

## Test
`TestMistakesOfARollout` and `TestNamesAndAddressesComeFromTheEnvironmentOrFlags`. The fix and the test came together in 8e69c2d, and the test was not seen to fail apart from it.
