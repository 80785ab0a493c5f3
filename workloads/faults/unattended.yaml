# Tramline's load through a lost replica and a primary's crash, of which nothing tells the tier. Run it with --async.
# Target: lost_s at most 0.1 for the replica, and 0.5 beyond the wait for the promotion.
name: unattended
seed: 2021
warmup_s: 30
duration_s: 36
min_shards: 4
min_nodes: 4
origin_limit: 4000
cache_mb: 256

data:
  active: 46875
  cold: 187500
  absent: 4000
  churn: random
  row_bytes:
    - {share: 0.80, min: 200, max: 700}
    - {share: 0.195, min: 700, max: 1800}
    - {share: 0.005, min: 4000, max: 16000}

reads:
  rate: 31250
  zipf: 0.9
  cold_share: 0.01
  absent_share: 0.01
  multi_share: 0.2
  multi_size: [2, 16]

writes:
  rate: 625
  zipf: 0.7
  insert_share: 0.05
  delete_share: 0.002
  body_share: 0.3

sessions:
  count: 93750
  token_share: 0.5
  repeat_share: 0.1
  after_write_share: 0.005

faults:
  - {at_s: 3, do: replica_loss, shard: 2, for_s: 5}
  - {at_s: 19, do: primary_crash, shard: 1, promote_after_s: 3, notify_after_s: 60}

expect:
  - {except_shards: [1], min_absorbed: 0.96, max_refused: 0.001, p99_ms: 10}
  - {from_s: 25, shards: [1], min_absorbed: 0.95, max_refused: 0.001}
