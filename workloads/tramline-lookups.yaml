# Tramline's ordinary day, with 40% of its reads by other columns than a primary key.
# All but lookups, warmup_s and cache_mb is as in tramline.yaml. Each write also changes its trip's stops.
name: tramline-lookups
seed: 1001
warmup_s: 120             # an active trip's five keys weigh 9, so the origin limit needs 105 s to load them all
duration_s: 60
min_shards: 4
min_nodes: 4
origin_limit: 4000
cache_mb: 800             # a trip's look-ups take twice the bytes of its row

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

lookups:                  # the shares are assumptions
  key_share: 0.20         # the driver polls the next stop
  where_share: 0.15       # each rider polls their open stops
  order_share: 0.05       # the last ten stops
  limit: 10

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

expect:
  - {min_absorbed: 0.97, max_refused: 0.0001, p50_ms: 1, p99_ms: 5, multi_p99_ms: 10}
