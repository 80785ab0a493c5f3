# Handlers that each read three rows in a row, as a real service's do: blocking calls in a session, each
# decoded. Any wait for a clock shows three times in `latency.chain`. Four shards take 10,000 handlers a
# second at scale 1, and 300 at scale 0.03.
name: handlers
seed: 1004
warmup_s: 20
duration_s: 30
min_shards: 4
min_nodes: 4
origin_limit: 4000
cache_mb: 256

data:
  active: 15000
  cold: 0
  absent: 0
  row_bytes:
    - {share: 0.8, min: 200, max: 700}
    - {share: 0.2, min: 700, max: 1800}

reads: {rate: 7500, zipf: 0.85, chain_share: 1}

writes: {rate: 150, zipf: 0.7, body_share: 0.3}

sessions: {count: 30000, token_share: 1}

expect:
  - {min_absorbed: 0.96, max_refused: 0.0001}
