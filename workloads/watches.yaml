# A million watchers, two on each active trip, with Tramline's writes and few reads. One node dies after 40 s.
# Run it with --shards 4 --nodes 3 --copies all --apps 8. The bench takes about 12 GB.
# Targets: half a core a node, no rise in origin reads, and all watches current again within 3 s of the death.
name: watches
seed: 1030
warmup_s: 45              # the origin limit needs 32 s to load the watched rows
duration_s: 55
min_shards: 4
min_nodes: 3
origin_limit: 4000
cache_mb: 640

data:
  active: 125000
  cold: 1000
  absent: 4000
  row_bytes:
    - {share: 0.80, min: 200, max: 700}
    - {share: 0.195, min: 700, max: 1800}
    - {share: 0.005, min: 4000, max: 16000}

reads: {rate: 1000, zipf: 0.9}

writes:
  rate: 625
  zipf: 0.7
  insert_share: 0.05
  delete_share: 0.002
  body_share: 0.3

sessions: {count: 5000, token_share: 0.5}

watches:
  count: 250000
  lifetime_s: 1500        # a trip is active for about 25 minutes
  p50_ms: 15
  p99_ms: 50
  max_lapse_s: 1.25       # a lease hides the first 1.75 s at most

faults:
  - {at_s: 40, do: node_kill, node: 1}
