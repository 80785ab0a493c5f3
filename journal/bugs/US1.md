# US1: a new primary that had acknowledged writes alone was forgotten once it waited for standbys again

## Found by
An independent tester (a model).

## How it showed
Under `acks: quorum`, a member was promoted without `synchronous_standby_names` and took a write. It was then given that setting, went dark before any member followed it, and all nodes restarted.
All 446 reads returned the old primary's row, strict ones too. f17c7ed does the same.

## Cause
Keepers report the claim of [UQ4](UQ4.md) only while the primary can acknowledge alone. What it acknowledged earlier is still on no other member.

## Fix
None. It is open.

## Cost
None.

## Test
`TestANewPrimaryThatAcknowledgedAloneBindsKeepersOnceItWaitsForStandbysAgain` is expected to fail.
