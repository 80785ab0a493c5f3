# Tramline's load through added columns, one of them during late replay, and lost streams. None may cost an unchanged row.
name: changes
seed: 1001
warmup_s: 20
duration_s: 43
min_shards: 2
min_nodes: 3
origin_limit: 4000        # 12.8% of the read rate
cache_mb: 256

data:
  active: 46875           # 3 million over 64 shards
  cold: 100000
  absent: 4000
  churn: random
  row_bytes:
    - {share: 0.80, min: 200, max: 700}
    - {share: 0.195, min: 700, max: 1800}
    - {share: 0.005, min: 4000, max: 16000}   # long routes, stored out of line

reads:
  rate: 31250             # 2 million over 64 shards
  zipf: 0.9
  cold_share: 0.01
  absent_share: 0.01
  multi_share: 0.2
  multi_size: [2, 16]

writes:
  rate: 625               # 40,000 over 64 shards
  zipf: 0.7
  insert_share: 0.05      # a trip is active for about 25 minutes and is written about 20 times
  delete_share: 0.002
  body_share: 0.3

sessions:
  count: 93750            # a rider and a driver for each active trip
  token_share: 0.5
  repeat_share: 0.1
  after_write_share: 0.005   # one write in four is read back at once

faults:
  - {at_s: 1, do: add_column, shards: [0]}
  - {at_s: 1, do: stream_cut, shards: [1], for_s: 1, lose_position: true}
  - {at_s: 13, do: replay_lag, shards: [1], delay_s: 5, for_s: 5}
  - {at_s: 16, do: add_column, shards: [1]}
  - {at_s: 27, do: stream_cut, shards: [0], for_s: 6, lose_position: true}

expect:
  # No log can be read during the last cut, so after 2 s only the origin answers.
  - {to_s: 27, min_absorbed: 0.96, max_refused: 0.001}
  - {from_s: 35, min_absorbed: 0.96, max_refused: 0.001}
