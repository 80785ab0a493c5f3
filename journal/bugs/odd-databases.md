# odd-databases: Four states of a database that Freshet did not expect

## Found by
An independent tester (a model), as leads. Each was then repeated on real servers.

## How it showed, and the cause

| State | Showed as | Cause |
| --- | --- | --- |
| `array_nulls = off` | The set-up failed on another owner's table. | That owner's answer comes back as an array's text. |
| `debug_parallel_query = on` | Nodes could not connect, and blamed a pooler. | A worker read the session's settings back, and it has no socket. |
| A copy without the nodes' role | A cached table could not be created again. | The event trigger granted to that role. |
| The set-up's role is no longer a superuser | A new partition failed, and `freshet doctor` said nothing. | It did not look at that role's rights. |

## Fix
The first two settings are overridden, the grant is left to the next set-up, and the doctor warns.

## Cost
None.

## Test
`TestAnOwnersEmptyAnswerIsNullWhateverArrayNullsSays`, `TestASessionIsNotForcedIntoParallelPlans`, `TestACopyWithoutTheNodesRoleTakesMigrations` and `TestASetUpRoleThatHasLostAnOwnersRightsIsShown` failed before.
