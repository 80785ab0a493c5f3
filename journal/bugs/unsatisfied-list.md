# unsatisfied-list: Under `*` or a weak default, a row was served that no standby had

## Found by
A model that compared the promises of 0.4 and 0.5.

## How it showed
The manual of 0.4 said that under `acks: quorum` a row is served only once `synchronous_standby_names` is satisfied for it. That of 0.5 excepted a list with `*`, and a weaker default of `synchronous_commit`.
The code of 0.4 had both exceptions too, so the later manual was only the more honest. In either case a strict read could see a commit that the next failover took back.

## Cause
`Durability.Secures` took "commits wait for no server in particular" for "they wait for none".

## Fix
Only an empty list lifts the limit. Under `*`, each member in service counts towards the list, and so does what the primary shows other standbys to have confirmed.
`FIRST n (*)` counts as `ANY n`, since PostgreSQL gives all of them one priority. To wait for every member would stop changed keys whenever one replica is down.

## Cost
An operator who lowers `synchronous_commit` to keep writing while the replicas are down now finds changed keys refused. `freshet status` says to change the list, which ends that.

## Test
`TestUnderAWildcardARowIsServedOnceEnoughStandbysHoldIt` and a new case of `TestADoubtAboutTheQuorumLiftsNoLimit` failed before.
