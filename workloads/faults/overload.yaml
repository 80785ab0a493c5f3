# Tramline's load, with strict reads, while the origin limit and then the nodes' time fall short.
# Target: reads are shed, no answer is wrong, and all is normal within seconds.
name: overload
seed: 2020
warmup_s: 30
duration_s: 55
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
  strict_share: 0.01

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
  - {at_s: 2, for_s: 6, shards: [0], scan_reads: 20000}
  - {at_s: 24, for_s: 12, reads_x: 3, scan_reads: 8000}

faults:
  - {at_s: 12, do: node_throttle, node: 0, share: 0.5, for_s: 8}
  - {at_s: 24, do: node_throttle, node: 0, share: 0.1, for_s: 10}
  - {at_s: 24, do: node_throttle, node: 1, share: 0.1, for_s: 10}
  - {at_s: 25, do: node_throttle, node: 2, share: 0.2, for_s: 9}
  - {at_s: 26, do: node_throttle, node: 3, share: 0.2, for_s: 8}
  - {at_s: 28, do: primary_crash, shard: 1, promote_after_s: 2, for_s: 8}

expect:
  - {from_s: 2, to_s: 8, except_shards: [0], max_refused: 0.001}
  - {from_s: 12, to_s: 22, max_refused: 0.001}
  - {from_s: 45, min_absorbed: 0.95, max_refused: 0.001}
