# Why a quorum has to be declared

**Problem.** A proof must show that no acknowledged write lies beyond some position. The primary's own position does not show that, since a
deposed primary goes on answering while another member takes the writes. Someone else has to be asked.

| Option | A proof needs | When one member is down |
| --- | --- | --- |
| `acks: primary` | The primary's position, and every other member's word that it has not been promoted | Reads are refused from 2 s on |
| `acks: quorum` | The positions of all members but one. Two hold each acknowledged write, so one of those asked does. | Hits and fills go on, also with no primary |
| Infer the quorum from `synchronous_standby_names` | The same | The same. Not built. |

**Choice.** The first is the default, and the second is the operator's declaration. Inferring it is unsound, because the setting describes
only the present primary. It does not say that a failover will pick a replica that has every acknowledged write, nor that the next primary
will wait for a replica at all. Patroni without strict mode clears the setting when it promotes. The two members that the keepers can
still reach would then prove freshness while the third acknowledges writes by itself.

So the setting can only take a declared quorum away. While it is empty, has `*` or names a stranger, the shard is treated as under
`acks: primary`. Without that rule the simulator serves stale rows (the flaw `sync-names`).

**What it gains.** In three crashes and three switchovers under a quorum no read was refused: see [stream-source](stream-source.md). The same
faults were never timed under `acks: primary`, where the refusals last until the member returns or is marked out.

## Details for operators

These add to [the manual](../docs/postgresql.md#for-acks-quorum).

- Even when a shard is treated as `acks: primary`, a key is refused while the list is not satisfied for its last commit, unless all members hold that. With a list other than `ANY 1` of all members, misses may also wait.
- After each reload of the server's settings, reads need the primary until the list is seen to be in force. With a superuser's set-up on 64-bit Linux, that takes about 0.1 s, and
  reads one flag through `/proc/self/mem`, which a security monitor may report. Otherwise a keeper must see a checkpoint at work and then a commit, or hear from one that has.
