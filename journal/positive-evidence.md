# Only positive evidence counts

## The problem

Three stale reads had one form: a guard that said "safe unless a sign of trouble is seen". A failed dial was no sign that an address had moved ([S301](bugs/S301.md)).
A twin that answered was no sign that a replica had its log ([empty-list](bugs/empty-list.md)). No lock was no sign of another cluster ([O202](bugs/O202.md)).
Such a guard needs a new sign for each new history. So every guard of `keeper/proof` and `keeper/prober` was read once, with one question: what has to be *seen* for it to let a proof or a row through?

A guard that only adds a refusal to a rule with its own evidence is not of that form. The review was by reading, and only the changes have new tests.

## Guards that were changed

| Guard | It rested on | It rests on |
| --- | --- | --- |
| A lone address has not moved (`AddressHoldsUntil`) | No dial had reached another primary. A failed one counted. | A dial that reached this server, or a standby. |
| A listed member's answer speaks for its address, under `interlock: off` (`CheckAddress`) | The same, without end. | A new connection in the last 5 s. Otherwise the member is silent. |
| A replica past a fork is a witness (`mayHoldTwinsLog`) | No other member was unheard, or no primary was known. | It is verified, or the primary lists it by name. |
| A replica follows the primary (`followsUnseen`) | Any member that answered had a connection for it. | The primary or a verified replica has one. |
| Connections without names can be counted (`mayBeTwin`) | No member looked like a twin. One that showed the history as a standby did not. | Each such standby is verified, or is receiving and supplies nobody. |
| A replica at an idle primary's very byte has its log (`verify`) | The primary had no inherited prepared transaction. | Past a fork it must also have a receiver. Two twins that each make one update can end at the same byte. |
| No other cluster has admitted a silent member (`company.go`) | No other keeper's lock was there at that moment. | Any cluster leaves its slot on the primary before it believes a record, and the primary has no such slot. |
| A node without etcd may admit a promotion beside a silent primary (`contested`) | The same locks. | No member that answers has a cluster's slot. |

## Guards that already had evidence

| Guard | Evidence |
| --- | --- |
| `proveByAll`, `heardAt` | An answer of each member, or a linearizable read of the record, that left after the proof's date. |
| `Sealed`, `Covered`, `Withholds` | The named primary shows the record's seal and no prepared transaction. A member that was listed when the seal changed has shown it too. |
| `heeded` dismisses a silent member | It is covered, so the record is read in its place. |
| `proveByQuorum`, `caughtUp`, `unsettledMarks`, `unpartneredAt` | Answers of all members but one, each of which has held a position that the primary showed after its restart or a mark. |
| `Quorum`, `Secure`, `Certain`, `Durable` | The primary's settings, a commit that was seen to wait, and the awaited replicas' own positions. |
| `learnClaim` upholds a connection's name | The member answers with a receiver after the connection appeared, and goes on to hold what that confirmed. |
| `learnDescent`, `Astray`, `judgeRepromotion` | The replica has replayed a record that it received while this run of the primary was up. |
| `Adrift`, `Owned`, `restsOnDemoted` | Its receiver is the one that the primary showed as its own connection, or the primary has answered since. |
| `Rival`, `Disputes`, `missesKeys` | Each proof waits for the second primary's answer, whose snapshot or log shows what it has committed. |
| `Unanimous` | Every member's answer, and for a lone one a dial that reached the same run. |
| `current`, `reachedSince`, `candidate` | An answer that was asked for after this version of the record, by a connection made after the naming, of a server in every list. |
| `outlived`, `successors` | The member was seen as a standby while the primary committed, or its promotion has a date. An unknown date counts as old. |
| `abandonHistory`, `rivalsUnder` | A later answer of each member concerned. Silence clears no rival. |
| `Usurps`, `Discarded`, `Reverted`, `Apart`, `vanished`, `HearAlone`, `mayHaveCommitted` | These only add refusals. |
| `replicaAt`, `Answering`, `passingFailures`, `Unlisted`, `TwoPrimaries` | These choose a source or word a report. No proof rests on them. |

## Guards that rest on an assumption

No answer could give these their evidence, or only by refusing what the manual promises to serve.

| Guard | What it takes on trust | Why it stays |
| --- | --- | --- |
| `excused` | A primary that neither keeper reaches still waits for its quorum. | A dead primary looks the same ([K8](bugs/K8.md)). |
| `gone`, `supplants`, `namedIsFollowed` | A promotion beside a silent primary is a failover. | Every failover would need a person. |
| `Covered`, for a member that was added later | It is a copy from after the set-up. | The same is assumed of every unlisted standby. |
| A listed address, with the interlock | A server that takes it needs an admission. | To stop for failed dials would stop every shard at a change of password. |
| A primary with no home slot at all | No other cluster's was dropped from it. | Patroni drops slots at each restart ([O202](bugs/O202.md)). |
| `learnSupply`, `sawShutdown`, `learnFirstPrimary` | No restore fits into one second. | This is a bound on time, and not a missing sign. |
| `verify`, for a replica that has a receiver or no fork | Equal ends of two idle logs are no coincidence. | It is evidence, but the weakest here. A forced record could replace it, at the cost of a wait at each keeper's start. That was not tried. |
| `Overrun`, `borrowersIdle`, `strangersAbsent` | A failover under a quorum lost nothing, as declared, unless an answer shows otherwise. | They decide `LOST`, and no row's freshness. |
