# Tramline's load while the node that some applications read locally is paused, killed and restarted.
# Run it with --local --apps 4. Target: lost_s at most 0.05 each.
name: local-node
seed: 2031
warmup_s: 30
duration_s: 46
min_shards: 4
min_nodes: 4
origin_limit: 4000
cache_mb: 1024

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
  - {at_s: 2, do: node_pause, node: 0, for_s: 4}
  - {at_s: 17, do: node_kill, node: 1, for_s: 2}
  - {at_s: 30, do: node_restart, node: 2}

expect:
  - {min_absorbed: 0.96, max_refused: 0.0001, p99_ms: 10}
