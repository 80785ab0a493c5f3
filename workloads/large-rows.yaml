# A heavy feed: 48 MB a second on one shard, as 1,000 updates of 48 KB rows.
# Target: the shard stays fresh, so its reads go neither to the origin nor unanswered.
name: large-rows
seed: 1010
warmup_s: 8
duration_s: 15
min_shards: 1
min_nodes: 2
origin_limit: 4000
cache_mb: 512

data:
  active: 2000
  cold: 0
  absent: 0
  churn: random
  row_bytes:
    - {share: 1, min: 48000, max: 48000}

reads:
  rate: 5000
  zipf: 0.9

writes:
  rate: 1000
  zipf: 0
  body_share: 1

sessions:
  count: 10000
  token_share: 0.5

expect:
  - {min_absorbed: 0.995, max_refused: 0.0001}
