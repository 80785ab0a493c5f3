# Prometheus alert rules, for nodes scraped as the job "freshet".
# Each description says what to do. Start with freshet status, whose last lines name what is wrong.
groups:
  - name: freshet
    rules:
      - alert: FreshetNodeDown
        expr: up{job="freshet"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          description: >-
            Other nodes serve its keys. Restart or replace it.

      - alert: FreshetNodeNotReady
        expr: freshet_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs but is not serving"
          description: >-
            It cannot finish warming up. Check its log, and that it reaches the other nodes and etcd.

      - alert: FreshetShardStale
        expr: min by (job, shard) (freshet_shard_fresh and on (job, instance) freshet_ready == 1) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} has no proof of freshness"
          description: >-
            Too few members answer, or the streams lag; freshet status says which. Repair the primary or fail over. If another
            member is down, check etcd. If lag grows, look for a bulk transaction or a slow replica, and allow scouts
            (docs/lag.md).

      - alert: FreshetRefusals
        expr: >
          sum by (job, shard) (rate(freshet_shard_refusals_total[2m]))
          / sum by (job, shard) (rate(freshet_shard_reads_total[2m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} refuses {{ $value | humanizePercentage }} of its reads"
          description: >-
            Misses exceed the origin limit, or the shard is stale. This passes as a cold cache fills. Otherwise add memory, or
            raise origin_limit if the shard can take it.

      - alert: FreshetNoGuard
        expr: max by (job, shard) (freshet_shard_guard) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No node may spend the origin budget of shard {{ $labels.shard }}"
          description: >-
            No keeper holds the origin limit's advisory lock on enough members, so no miss is filled. Restore the primary, and
            etcd if a member is silent. Check that no second cluster uses the store.

      - alert: FreshetBudgetNearlySpent
        expr: >
          sum by (job, shard) (rate(freshet_shard_permits_total[5m]))
          / max by (job, shard) (freshet_shard_origin_limit) > 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} uses {{ $value | humanizePercentage }} of its origin limit"
          description: >-
            A lost node or a little lag would cause refusals. If entries are being evicted, add memory or nodes.

      - alert: FreshetShardProblem
        expr: max by (job, shard) (freshet_shard_problems) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} or one of its tables cannot be served"
          description: >-
            A table or setting would break a promise. Run freshet doctor, which names the fix.

      - alert: FreshetMemberUnhealthy
        expr: min by (job, shard, member) (freshet_member_healthy) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Member {{ $labels.member }} of shard {{ $labels.shard }} is silent or unusable, so a failover to it may take no writes"
          description: >-
            Unless the shard has a quorum, its reads now depend on etcd. Repair the member, or take it out of the configuration.

      - alert: FreshetAdmission
        expr: max by (job, shard) (freshet_shard_admission_problem) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The writes of shard {{ $labels.shard }} are held or depend on a node, or its reads depend on every member"
          description: >-
            Run freshet status. If a promoted member is not admitted, see docs/operations.md#fail-over. If it has had no write
            yet, write to a cached table, which stores the admission. If the shard is unsealed, run the set-up. If buckets are closed, finish the move.

      - alert: FreshetRecordInDoubt
        expr: max by (job, shard) (freshet_shard_record_doubted + freshet_shard_rivals) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The primary on record of shard {{ $labels.shard }} is doubted, or has a rival"
          description: >-
            Bring the silent member back. Or see that only one primary runs, and run freshet promoted for it.

      - alert: FreshetUnlistedStandby
        expr: max by (job, shard) (freshet_shard_unlisted_standbys) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} has a standby that no node would admit at a failover"
          description: >-
            Add it to members. If it is never to be promoted, silence this alert.

      - alert: FreshetDiscovery
        expr: max by (job, shard) (freshet_shard_discovery_problem) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The members of shard {{ $labels.shard }} do not follow Patroni"
          description: >-
            Patroni does not answer, or a change of members is held up; freshet status says why. Reads go on with the last list.

      - alert: FreshetRepeatedResets
        expr: max by (job, shard) (increase(freshet_shard_resets_total[30m])) > 3
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} keeps losing its entries"
          description: >-
            Look for "dropped entries" in the log, which gives the table and the reason.

      - alert: FreshetMismatch
        expr: increase(freshet_monitor_mismatched_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "An entry on {{ $labels.instance }} differed from the store"
          description: >-
            That entry is gone. If a second read confirms the difference, the table's entries of that shard go too; freshet drop
            --table drops them on all shards. Check the assumptions in docs/guarantees.md, and report it with the log line.

      - alert: FreshetTableDistrusted
        expr: max by (job, shard) (freshet_shard_distrusted_tables) > 0
        labels: {severity: critical}
        annotations:
          summary: "A table of shard {{ $labels.shard }} had wrong entries twice, so its streamed rows are not stored"
          description: >-
            A changed row now costs a read of PostgreSQL, and further mismatches drop nothing. If FreshetMismatch goes on, bypass
            the table. Once the cause is gone, run freshet drop --table, which trusts it again.

      - alert: FreshetEtcdUnreachable
        expr: freshet_etcd_connected == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot reach etcd, or etcd is out of space, so it can admit no new primary"
          description: >-
            Reads go on, unless a member is silent or the node has missed a change. Repair etcd; freshet status says how to free
            its space. Meanwhile restart no node or member, and plan no switchover.

      - alert: FreshetSilentPeers
        expr: freshet_nodes_silent > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not hear {{ $value }} of the other nodes"
          description: >-
            Check the peer port, auth.peer and the certificates; the log says which.

      - alert: FreshetBypassLeftOn
        expr: max by (job) (freshet_shard_bypassed) > 0 or max by (job) (freshet_bypassed_tables) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "A table or shard has been bypassed for an hour"
          description: >-
            Its reads beyond the origin limit are refused. Run freshet bypass off, with the --table or --shard that freshet status
            shows.

      - alert: FreshetShortOfMemory
        expr: freshet_copies_that_fit < freshet_copies or (freshet_copies == 1 and on (instance) freshet_nodes{state="active"} > 1)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} evicts rows that are being read, or holds their only copy"
          description: >-
            Raise memory, or add nodes. If copies is not auto, set it to that and reload.

      - alert: FreshetFileDiffers
        expr: freshet_file_differs == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The file of {{ $labels.instance }} differs from the settings in force"
          description: >-
            The file is out of date, or its change was never applied; freshet status names the settings. See
            docs/configuration.md#changing-the-store.

      - alert: FreshetCertificateExpires
        expr: freshet_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within a week"
          description: >-
            Clients and other nodes will then refuse it. Replace its file and its key's, and reload.

      - alert: FreshetCannotSaveRows
        expr: freshet_data_dir_healthy == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot save its rows"
          description: >-
            Reads go on, but a restart of all nodes would find it cold. freshet status says what is wrong with its data_dir.

      - alert: FreshetNodeRefusals
        expr: >
          sum by (job, instance) (rate(freshet_refusals_total{reason=~"overload|no_owner|other"}[2m]))
          / sum by (job, instance) (rate(freshet_read_duration_seconds_count[2m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses {{ $value | humanizePercentage }} of its reads before they reach a shard"
          description: >-
            The node is overloaded, or no shard owns some keys' bucket; freshet status says which. Add nodes, or finish moving the
            buckets.
