# Tramline's load, with more cold rows, while one transaction updates a million of them.
# The client does not hedge, which in bulk.yaml would hide that one of the keepers stalls.
# The limits cover 10 s each, so that a short stall is not diluted as much.
name: bulk-unhedged
seed: 2005
warmup_s: 30
duration_s: 60
min_shards: 4
min_nodes: 4
origin_limit: 4000
cache_mb: 256
hedge_after_ms: 500

data:
  active: 46875
  cold: 1000000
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
  - {at_s: 5, do: bulk_txn, shard: 3, rows: 1000000}

expect:
  # Over the whole run, one node could stall for two seconds and stay within the hundredth that may be late.
  - {from_s: 5, to_s: 15, except_shards: [3], p99_ms: 10}
  - {from_s: 15, to_s: 25, except_shards: [3], p99_ms: 10}
  - {from_s: 25, to_s: 35, except_shards: [3], p99_ms: 10}
  - {from_s: 35, to_s: 45, except_shards: [3], p99_ms: 10}
  - {from_s: 45, to_s: 55, except_shards: [3], p99_ms: 10}
  # Even so, the client leaves a node that has 128 of its reads unanswered. Only those show a stall, however long.
  - {from_s: 5, except_shards: [3], max_ms: 250}
  - {except_shards: [3], min_absorbed: 0.96, max_refused: 0.001, p99_ms: 10}
  - {from_s: 55, shards: [3], min_absorbed: 0.95, max_refused: 0.001}
