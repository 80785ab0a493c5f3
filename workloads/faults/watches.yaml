# 100,000 watchers through a late stream, a cut one, a bulk commit, a failover, a move, and a frozen and a dead node.
# Run it with --shards 2 --nodes 3 --apps 4, and any --copies. The target is no violation, and no lapse that outlasts its fault by much.
name: watch-faults
seed: 1031
warmup_s: 15
duration_s: 90
min_shards: 2
min_nodes: 3
origin_limit: 4000
cache_mb: 256

data:
  active: 25000
  cold: 25000
  absent: 4000
  row_bytes:
    - {share: 0.995, min: 200, max: 1000}
    - {share: 0.005, min: 4000, max: 16000}

reads: {rate: 5000, zipf: 0.9, cold_share: 0.01}
writes: {rate: 625, zipf: 0.7, insert_share: 0.05, delete_share: 0.002, body_share: 0.3}
sessions: {count: 5000, token_share: 0.5}
watches: {count: 50000, lifetime_s: 120, max_lapse_s: 15}

faults:
  - {at_s: 2, do: stream_delay, shards: [0], delay_s: 5, for_s: 8}
  - {at_s: 15, do: stream_cut, shards: [1], for_s: 4}
  - {at_s: 25, do: bulk_txn, shard: 0, rows: 20000}
  - {at_s: 37, do: primary_crash, shard: 1, promote_after_s: 3, for_s: 10}
  - {at_s: 52, do: range_move, shard: 0, share: 0.2, to_shard: 1}
  - {at_s: 65, do: node_pause, node: 0, for_s: 5}
  - {at_s: 80, do: node_kill, node: 1}
