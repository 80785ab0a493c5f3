# Tramline's load, with strict reads, while every replica of one shard replays late in a write burst, for each of four causes.
# Target: lost_s at most 0.05 each time, and none refused. Run it with no_scouts too.
name: replay
seed: 2020
warmup_s: 20
duration_s: 66
min_shards: 2
min_nodes: 3
no_scouts: false
origin_limit: 4000
cache_mb: 256

data:
  active: 46875
  cold: 100000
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
  strict_share: 0.001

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

phases:
  - {at_s: 1, for_s: 10, shards: [0], writes_x: 3}
  - {at_s: 12, for_s: 10, shards: [1], writes_x: 3}
  - {at_s: 23, for_s: 10, shards: [0], writes_x: 3}

faults:
  - {at_s: 1, do: replay_lag, shards: [0], delay_s: 5, for_s: 10}
  - {at_s: 12, do: replay_pause, shards: [1], for_s: 10}
  - {at_s: 23, do: replay_block, shards: [0], for_s: 10}
  - {at_s: 33, do: replay_lag, shards: [1], delay_s: 30, for_s: 31}
  - {at_s: 45, do: write_flood, shard: 0, rows: 85000, for_s: 10}

expect:
  - {min_absorbed: 0.96, max_refused: 0.0001, p99_ms: 10}
