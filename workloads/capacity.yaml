# Finds the most reads that a cluster answers in time. The cache warms up under a light load, and
# then reads rise by 6% every 3 s while writes stay at Tramline's rate. The capacity is the rate of
# the last step that meets its expect. So the run is meant to fail its last steps: if it passes, the
# capacity is higher than it went. Rows, skew and the read mix are those of tramline.yaml.
name: capacity
seed: 1101
warmup_s: 14
duration_s: 75
min_shards: 4
min_nodes: 4
origin_limit: 8000        # out of the way
cache_mb: 256

data:
  active: 12000           # few enough to be cached by the first step
  cold: 187500
  absent: 1000
  churn: random
  row_bytes:
    - {share: 0.80, min: 200, max: 700}
    - {share: 0.195, min: 700, max: 1800}
    - {share: 0.005, min: 4000, max: 16000}

reads:
  rate: 5000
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
  after_write_share: 0.03    # about one write in four is read back at once

phases:
  - {at_s: 0, for_s: 3, ramp_s: 3, reads_x: 13}
  - {at_s: 3, for_s: 3, reads_x: 13.0}
  - {at_s: 6, for_s: 3, reads_x: 13.8}
  - {at_s: 9, for_s: 3, reads_x: 14.6}
  - {at_s: 12, for_s: 3, reads_x: 15.5}
  - {at_s: 15, for_s: 3, reads_x: 16.4}
  - {at_s: 18, for_s: 3, reads_x: 17.4}
  - {at_s: 21, for_s: 3, reads_x: 18.4}
  - {at_s: 24, for_s: 3, reads_x: 19.5}
  - {at_s: 27, for_s: 3, reads_x: 20.7}
  - {at_s: 30, for_s: 3, reads_x: 22.0}
  - {at_s: 33, for_s: 3, reads_x: 23.3}
  - {at_s: 36, for_s: 3, reads_x: 24.7}
  - {at_s: 39, for_s: 3, reads_x: 26.2}
  - {at_s: 42, for_s: 3, reads_x: 27.7}
  - {at_s: 45, for_s: 3, reads_x: 29.4}
  - {at_s: 48, for_s: 3, reads_x: 31.2}
  - {at_s: 51, for_s: 3, reads_x: 33.0}
  - {at_s: 54, for_s: 3, reads_x: 35.0}
  - {at_s: 57, for_s: 3, reads_x: 37.1}
  - {at_s: 60, for_s: 3, reads_x: 39.3}
  - {at_s: 63, for_s: 3, reads_x: 41.7}
  - {at_s: 66, for_s: 3, reads_x: 44.2}
  - {at_s: 69, for_s: 3, reads_x: 46.8}
  - {at_s: 72, for_s: 3, reads_x: 49.7}

expect:
  - {from_s: 3, to_s: 6, max_refused: 0.001, p99_ms: 100}
  - {from_s: 6, to_s: 9, max_refused: 0.001, p99_ms: 100}
  - {from_s: 9, to_s: 12, max_refused: 0.001, p99_ms: 100}
  - {from_s: 12, to_s: 15, max_refused: 0.001, p99_ms: 100}
  - {from_s: 15, to_s: 18, max_refused: 0.001, p99_ms: 100}
  - {from_s: 18, to_s: 21, max_refused: 0.001, p99_ms: 100}
  - {from_s: 21, to_s: 24, max_refused: 0.001, p99_ms: 100}
  - {from_s: 24, to_s: 27, max_refused: 0.001, p99_ms: 100}
  - {from_s: 27, to_s: 30, max_refused: 0.001, p99_ms: 100}
  - {from_s: 30, to_s: 33, max_refused: 0.001, p99_ms: 100}
  - {from_s: 33, to_s: 36, max_refused: 0.001, p99_ms: 100}
  - {from_s: 36, to_s: 39, max_refused: 0.001, p99_ms: 100}
  - {from_s: 39, to_s: 42, max_refused: 0.001, p99_ms: 100}
  - {from_s: 42, to_s: 45, max_refused: 0.001, p99_ms: 100}
  - {from_s: 45, to_s: 48, max_refused: 0.001, p99_ms: 100}
  - {from_s: 48, to_s: 51, max_refused: 0.001, p99_ms: 100}
  - {from_s: 51, to_s: 54, max_refused: 0.001, p99_ms: 100}
  - {from_s: 54, to_s: 57, max_refused: 0.001, p99_ms: 100}
  - {from_s: 57, to_s: 60, max_refused: 0.001, p99_ms: 100}
  - {from_s: 60, to_s: 63, max_refused: 0.001, p99_ms: 100}
  - {from_s: 63, to_s: 66, max_refused: 0.001, p99_ms: 100}
  - {from_s: 66, to_s: 69, max_refused: 0.001, p99_ms: 100}
  - {from_s: 69, to_s: 72, max_refused: 0.001, p99_ms: 100}
  - {from_s: 72, to_s: 75, max_refused: 0.001, p99_ms: 100}
