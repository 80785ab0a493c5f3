# A cold start whose origin limit allows more fills than the processors can make.
# Run it on few cores, as with taskset -c 0-5. Proofs must hold, and answers only rise.
name: cold-short-of-cpu
seed: 2031
warmup_s: 0
duration_s: 20
min_shards: 16
min_nodes: 3
origin_limit: 4000
cache_mb: 64

data:
  active: 46875
  cold: 10000
  absent: 1000
  churn: random
  row_bytes:
    - {share: 1, min: 200, max: 700}

reads:
  rate: 6250
  zipf: 0.9

writes:
  rate: 10
  zipf: 0.7

sessions:
  count: 93750
  token_share: 0.5

expect:
  - {from_s: 5, to_s: 10, max_refused: 0.55}
  - {from_s: 10, to_s: 15, max_refused: 0.4}
  - {from_s: 15, max_refused: 0.3}
