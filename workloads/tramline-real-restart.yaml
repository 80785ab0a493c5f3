# The load of tramline-real.yaml, while all nodes stop in order and start again from their saved rows.
# At the real size, run it with --copies all --cache-mb 1280.
# The target is 1 s of traffic refused, which the result gives as refused_beyond_outage_s.
name: tramline-real-restart
seed: 1007
warmup_s: 35
duration_s: 45
min_shards: 4
min_nodes: 6
origin_limit: 4000        # 12.8% of the read rate
cache_mb: 256
save_rows: true

data:
  active: 46875           # 3 million over 64 shards
  cold: 187500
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

# By then each node has saved once, and the stop saves again.
faults:
  - {at_s: 10, do: all_nodes_restart}

expect:
  - {to_s: 10, min_absorbed: 0.98, max_refused: 0}
  - {from_s: 10, to_s: 35, max_refused: 0.04}
  - {from_s: 35, min_absorbed: 0.98, max_refused: 0}
