# untaken-announcement: `freshet promoted` reported success though no keeper had taken it

## Found by
A review (a model).

## How it showed
With both keepers dead, or for a member that is marked out, the command printed that it had announced the primary. Nothing had changed, so a refusal that it should end went on, and a deposed primary stayed trusted.

## Cause
The notice was sent once, with no receipt. That was enough while it only hastened a probe, but it has since become the operator's word too.

## Fix
Keepers send a receipt. The node repeats the notice for up to 2 s, and fails if no keeper has taken it. A member that is marked out is refused.

## Cost
The command takes 2 s while one keeper is silent. That keeper does not get the word, so if it comes back it may go on refusing until the command is run again.

## Test
`TestAnAnnouncementThatNoKeeperTakesFails` failed before.
