# Receipts: each commit writes the four rows of one, and snapshots, causal sessions and multi-gets read them all.
# The multi-gets show how often those rows would be torn. Tramline's rate of writes runs beside them.
name: receipts
seed: 1011
warmup_s: 15
duration_s: 20
min_shards: 2
min_nodes: 2
origin_limit: 4000
cache_mb: 128

data:
  active: 5000
  cold: 0
  absent: 0
  row_bytes:
    - {share: 0.8, min: 200, max: 700}
    - {share: 0.2, min: 700, max: 1800}

reads: {rate: 2000, zipf: 0.9}

writes: {rate: 300, zipf: 0.7, body_share: 0.3}

sessions: {count: 5000, token_share: 0.3}

transactions:
  groups: 2000
  zipf: 0.8
  writes: 300
  snapshots: 1500
  causal: 300
  multi_gets: 1500
  max_refused: 0
  min_one_round: 0.99

expect:
  - {max_refused: 0.0001}
