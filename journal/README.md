# Journal

Why Freshet is built as it is. Each file has a problem, the options, what was measured and the choice.
Its figures belong to the commit and machine that it names, and are not kept up to date: the current
ones are in [docs/performance.md](../docs/performance.md).

| The design | Question |
| --- | --- |
| [prior-work](prior-work.md) | What is taken from other caches, and what is rejected? |
| [stream-source](stream-source.md) | Which members does a shard stream from? |
| [in-place-update](in-place-update.md) | Does a change replace an entry, or invalidate it? |
| [two-copies](two-copies.md) | One copy of each entry, or two? |
| [budget-guard](budget-guard.md) | Who enforces the origin limit, and what if it fails? |
| [lag](lag.md) | What can be answered while the stream is behind? |
| [lag-policy](lag-policy.md) | Which fills does a lagging shard get? |
| [tokens](tokens.md) | How does a token tell two logs with the same numbers apart? |
| [schema](schema.md) | How are schema changes noticed, and rows read? |
| [membership](membership.md) | When is a node gone, given that etcd can fail too? |
| [placement](placement.md) | Which nodes hold a slot, and which keep a shard? |

| Speed | Question |
| --- | --- |
| [first-version](first-version.md) | What did v0.1.0 measure? |
| [earlier-figures](earlier-figures.md) | How much do the figures depend on the machine? |
| [node-cpu](node-cpu.md) | Where does a node's CPU time go? |
| [network-loop](network-loop.md) | How does a node wait for its sockets? |
| [hit-path](hit-path.md) | What does a hit cost, and how low can it go? |
| [memory-layout](memory-layout.md) | How are entries stored and evicted? |
| [stream-driver](stream-driver.md) | How is the stream parsed, and what does it leave on a member? |
| [client-batching](client-batching.md) | How long does the Go client gather reads? |
| [client-cache](client-cache.md) | Why has the Go client no cache of its own? |
| [fan-out](fan-out.md) | Can a large cluster send fewer packets? |
| [stock-clients](stock-clients.md) | How soon do stock Redis clients leave a lost node? |
| [baselines](baselines.md) | How were memcached and Valkey tuned for the comparison? |

| Checking | Question |
| --- | --- |
| [bench](bench.md) | How does the bench send and judge its load, and can it fail? |
| [simulator](simulator.md) | What does the simulator model, and what did it find? |
| [soak-and-audit](soak-and-audit.md) | What did long runs and outside checks on real servers find? |
| [scale](scale.md) | What happens on separate machines, up to Tramline's real size? |
| [assumptions](assumptions.md) | Where did the code disagree with PostgreSQL, pgx or etcd? |
| [review-serving](review-serving.md), [review-client](review-client.md) | What did fresh readings of the serving path, the client and the rosters find? |
| [caveats](caveats.md) | Which of the manual's warnings could be closed in code? |
