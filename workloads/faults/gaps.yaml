# Tramline's load while one shard loses both streams for 30 s, and later another both keepers.
# Target: no unchanged entry is dropped, and lost_s is at most 0.3 from when a log can be read again.
name: gaps
seed: 2021
warmup_s: 20
duration_s: 54
min_shards: 2
min_nodes: 4
wal_keep_mb: 256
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
  - {at_s: 1, do: stream_cut, shards: [0], for_s: 30, lose_position: true}
  - {at_s: 41, do: keepers_kill, shard: 1, for_s: 12}

expect:
  - {from_s: 33, to_s: 41, shards: [0], min_absorbed: 0.93, max_refused: 0.01}
  - {from_s: 47, shards: [1], min_absorbed: 0.95, max_refused: 0.001}
