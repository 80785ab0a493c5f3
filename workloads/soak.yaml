# Half an hour of Tramline's load, with strict reads, under random overlapping faults and overloads. The result's
# record.samples shows whether memory, goroutines, slots and retained WAL stay flat.
name: soak
seed: 3001
warmup_s: 30
duration_s: 1860
min_shards: 4
min_nodes: 4
origin_limit: 4000
cache_mb: 256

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
  strict_share: 0.01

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

phases:
  - {at_s: 0, shards: [0], hot_reads: 2000, hot_writes: 50}
  # Overload: more misses than the origin limit, and more reads than a throttled node can serve.
  - {at_s: 300, for_s: 30, shards: [1], scan_reads: 20000}
  - {at_s: 700, for_s: 20, reads_x: 3}
  - {at_s: 1100, for_s: 30, scan_reads: 8000}
  - {at_s: 1500, for_s: 20, reads_x: 3, scan_reads: 8000}

random_faults: {mean_gap_s: 6, max_for_s: 12, calm_s: 60}

# Once the faults stop, everything returns to normal.
expect:
  - {from_s: 1845, min_absorbed: 0.95, max_refused: 0.001, p99_ms: 10}
