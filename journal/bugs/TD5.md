# TD5: With a replica marked out, a deposed primary alone proved freshness

## Found by
An independent tester (a model).

## How it showed
Under `quorum`, the other replica was promoted out of the keepers' reach, with the marked one as its synchronous standby. Plain reads stayed stale.

## Cause
Two members in service need one witness. That assumed that the next primary too would wait only for members in service.

## Fix
A proof is no newer than the answers of either every replica in service, or every marked member on the ledger's history. This case was thought of with [N19](N19.md), and wrongly left as too unlikely.

## Cost
With a member marked out and down, the loss of a replica stops reads until that is marked out too.

## Test
`TestThePrimaryIsNoWitnessAloneIfTheReplicaMayHaveAMarkedPartner`, which fails without the bound.
