# 40 applications that each read 10,000 single keys a second, ten to a node.
# Run it with --apps 40.
name: forty-apps
seed: 3002
warmup_s: 10
duration_s: 15
min_shards: 4
min_nodes: 4
origin_limit: 8000        # only so that warming is quick
cache_mb: 256

data:
  active: 15000
  cold: 0
  absent: 0
  row_bytes:
    - {share: 1, min: 400, max: 740}

reads: {rate: 100000, zipf: 0.85}

writes: {rate: 625, zipf: 0.7, body_share: 0.3}

sessions: {count: 30000, token_share: 0}

expect:
  - {min_absorbed: 0.99, max_refused: 0.0001}
