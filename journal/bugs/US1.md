# US1: a new primary that had acknowledged writes alone was forgotten once it waited for standbys again

## Found by
An independent tester (a model).

## How it showed
Under `acks: quorum`, a member was promoted without `synchronous_standby_names` and took a write. It was then given that setting, went dark before any member followed it, and all nodes restarted.
All 446 reads returned the old primary's row, strict ones too. f17c7ed does the same.

## Cause
Keepers report the claim of [UQ4](UQ4.md) only while the primary can acknowledge alone. What it acknowledged earlier is still on no other member.

## Fix
Keepers keep the claim until a replica in service shows the new history, whatever the primary's settings have become. The claim's other ends are unchanged.

It still takes a keeper that saw the primary able to acknowledge alone, and a node that passed this on. A spell of that which no keeper sees is [K8](K8.md).

## Cost
The refusal of UQ4 lasts until a replica has followed.

## Test
`TestANewPrimaryThatAcknowledgedAloneBindsKeepersOnceItWaitsForStandbysAgain` failed without the fix. On real processes the tester's script gave no stale read after a full or a rolling restart, and reads were served once a replica had followed.
The scripts of UK7, UQ3, UQ4 and UQ5 gave no stale read either. No independent tester has tried the fix.
