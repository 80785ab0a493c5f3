# The load of tramline.yaml for a cluster on several machines: a cold start, a calm stretch to compare
# with, a silent zone, and four more faults. It needs three zones.
# Latency there is mostly the network's, so this sets no limit on it.
name: tramline-real
seed: 1004
warmup_s: 35
duration_s: 130
min_shards: 4
min_nodes: 6
origin_limit: 4000        # 12.8% of the read rate
cache_mb: 256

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

# Cold rows cost about 1% of reads, and a refill after every write would cost 2% more.
# The slowest 1% of reads can therefore be origin reads, which the p99 limit allows for.
faults:
  - {at_s: 20, do: zone_loss, zone: 0, promote_after_s: 3, for_s: 15, silent: true}
  - {at_s: 60, do: primary_crash, shard: 1, promote_after_s: 3}
  - {at_s: 75, do: replay_lag, shards: [2], delay_s: 5, for_s: 10}
  - {at_s: 100, do: add_column, shards: [3]}
  - {at_s: 115, do: node_kill, node: 1}

expect:
  - {min_absorbed: 0.985}
  - {to_s: 20, max_refused: 0}
