# Neighbouring releases run together

**Problem.** The handshake compared a hash of every field of every message, so nearly any release had to stop all nodes and start empty. A trial adoption named that as a reason not to adopt.

## A library was the plan, and lost

The issue asked for a schema library for every message but the feed. We use none, since a node's CPU was not to rise noticeably either. These libraries work from our structs.
The figures are microseconds to encode and decode one message, the best of five runs on a crowded machine (commit 5aa1a2b).

| | Poll | Report, with no commit | Want | Result, of 600 bytes | Besides |
| --- | --- | --- | --- | --- | --- |
| Our codec | 0.7 | 1.8 | 0.5 | 1.5 | |
| `hamba/avro` | 1.9 | 4.3 | 1.1 | 2.3 | Needs code that derives a schema |
| `twmb/avro` | 2.0 | 4.7 | 1.1 | 2.3 | Avro has no unsigned 64 bits, so we timed hashes of 63 |
| `encoding/gob` | 2.1 | 6.2 | 1.9 | 4.6 | |
| `ugorji/go`, as arrays | 3.1 | 6.3 | 1.6 | 3.9 | Fields go by position |
| `ugorji/go`, as maps | 4.9 | 12.0 | 2.6 | 5.6 | |
| `fxamacker/cbor`, with names as keys | 5.2 | 10.7 | 2.5 | 5.0 | |
| `vmihailenco/msgpack` | 9.7 | 27.0 | 6.3 | 10.0 | |

Protocol Buffers and `tinylib/msgp` were not timed. The first needs a twin of each type. The second generates methods in `model`, which would put it into every application's build.

We built gob (8a2192c) and `twmb/avro` (a patch in 2dc08dd) into real nodes, with the feed left to our codec. Our guess that they would then not show was wrong.

**Chosen: Avro's idea in our codec** (0b77539). A connection begins with the sender's schema, from which the receiver works out its steps, matching fields by name and kind.
The bytes of a message are as before, and the feed is covered too. It is about 200 lines. A schema has 16 kB, and one that differs takes 0.7 ms to read.

`workloads/tramline.yaml` from empty for 32 s, with 2 shards and `--nodes 4 --copies all --cache-mb 512 --scale 0.25`. Three runs of each, in turn, on a crowded machine, so the shares say more than the totals.

| | Encoding's share of node CPU in the first 10 s, % | From 19 to 29 s, % | Nodes' CPU, s |
| --- | --- | --- | --- |
| Before | 4.3, 3.8, 5.4 | 6.3, 3.4, 7.0 | 20.7, 20.7, 19.2 |
| gob | 13.2, 12.8, 11.9 | 12.1, 12.5, 13.5 | 23.1, 21.5, 27.1 |
| Schema at the start | 5.0, 4.1, 4.9 | 4.0, 4.5, 3.6 | 19.6, 21.9, 20.0 |
| Avro, in a second series | 10.8, 12.1, 10.7 | 16.1, 15.4, 14.3 | 18.9, 20.2, 23.3 |
| Schema at the start, in that series | 4.2, 4.6, 5.0 | 2.7, 4.1, 4.1 | 17.3, 20.6, 21.2 |

## An ignored field can be a wrong answer

Libraries pass over an unknown field. But a field such as "this change is a part of a row" alters what the others mean. So a message that *sets* an unknown field is discarded, which the protocol allows for any message.
Its author can tag the field `ignorable`. A forgotten tag then costs reads during an upgrade, and no answer. A new kind of message is an unknown pointer that is set, and needs no rule of its own.
The discarded message's edition still counts, since a node without etcd relies on the nodes that it hears for news.

No code can see that zero is an unsafe default, or that a value has a new meaning. [The rules](../internal/cluster/peer/format.go) spread such a change over two releases.
We considered a format chosen for each connection. With messages that describe themselves, it is enough that the handshake refuses a node which is two steps away.

## etcd

| Option for an unknown field | Verdict |
| --- | --- |
| Keep it through a rewrite | It would describe the value before the rewrite, and the node would still not obey it. |
| Drop it | As before, for records. A field that matters takes two releases. |
| Stop serving | Chosen for settings, since operators bring those in at any time. Before, an older node served without the setting, and could write the others back without it. |

127bfb3 could leave `shrunk` beside the settings, which the strict reading would have taken for a later release's. It is known by name.

## What was run

`TestTheNextReleaseIsRolledOutAndBackWithNoRefusedRead` builds this source with a higher format, an ignorable field, a new message, and a field in the feed that marks wrong rows as drafts.
With the rule of discarding removed, old nodes serve those rows and the test fails.
We also rolled four nodes to that build and back in `workloads/faults/rolling.yaml`, with eight restarts, at 15,600 reads a second. That one run had no refusal and no violation.
