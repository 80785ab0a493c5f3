# One receipt of each shard is written 300 times a second, and every call reads one of those two.
name: receipts-hot
seed: 1012
warmup_s: 5
duration_s: 15
min_shards: 2
min_nodes: 2
origin_limit: 4000
cache_mb: 128

data:
  active: 1000
  cold: 0
  absent: 0
  row_bytes:
    - {share: 1, min: 200, max: 700}

reads: {rate: 500, zipf: 0.9}

writes: {rate: 100, zipf: 0.7, body_share: 0.3}

sessions: {count: 1000, token_share: 0.3}

transactions:
  groups: 1
  zipf: 0
  writes: 0
  hot_writes: 300
  snapshots: 1000
  causal: 100
  multi_gets: 1000
  max_refused: 0
