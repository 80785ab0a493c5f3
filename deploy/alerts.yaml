# Prometheus alert rules, for nodes scraped as the job "freshet".
# The runbook in docs/operations.md has a row for each.
groups:
  - name: freshet
    rules:
      - alert: FreshetNodeDown
        expr: up{job="freshet"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer"}

      - alert: FreshetNodeNotReady
        expr: freshet_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} runs but is not serving"}

      - alert: FreshetShardStale
        expr: min by (job, shard) (freshet_shard_fresh and on (job, instance) freshet_ready == 1) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "Shard {{ $labels.shard }} has no proof of freshness"}

      - alert: FreshetRefusals
        expr: >
          sum by (job, shard) (rate(freshet_shard_refusals_total[2m]))
          / sum by (job, shard) (rate(freshet_shard_reads_total[2m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Shard {{ $labels.shard }} refuses {{ $value | humanizePercentage }} of its reads"}

      - alert: FreshetNoGuard
        expr: max by (job, shard) (freshet_shard_guard) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No node may spend the origin budget of shard {{ $labels.shard }}"}

      - alert: FreshetBudgetNearlySpent
        expr: >
          sum by (job, shard) (rate(freshet_shard_permits_total[5m]))
          / max by (job, shard) (freshet_shard_origin_limit) > 0.8
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Shard {{ $labels.shard }} uses {{ $value | humanizePercentage }} of its origin limit"}

      - alert: FreshetShardProblem
        expr: max by (job, shard) (freshet_shard_problems) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Shard {{ $labels.shard }} or one of its tables cannot be served"}

      - alert: FreshetMemberUnhealthy
        expr: min by (job, shard, member) (freshet_member_healthy) == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Member {{ $labels.member }} of shard {{ $labels.shard }} is silent or unusable, so a failover to it may take no writes"}

      - alert: FreshetAdmission
        expr: max by (job, shard) (freshet_shard_admission_problem) == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The writes of shard {{ $labels.shard }} are held or depend on a node, or its reads depend on every member"}

      - alert: FreshetRecordInDoubt
        expr: max by (job, shard) (freshet_shard_record_doubted + freshet_shard_rivals) > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "The primary on record of shard {{ $labels.shard }} is doubted, or has a rival"}

      - alert: FreshetUnlistedStandby
        expr: max by (job, shard) (freshet_shard_unlisted_standbys) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Shard {{ $labels.shard }} has a standby that no node would admit at a failover"}

      - alert: FreshetDiscovery
        expr: max by (job, shard) (freshet_shard_discovery_problem) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The members of shard {{ $labels.shard }} do not follow Patroni"}

      - alert: FreshetRepeatedResets
        expr: max by (job, shard) (increase(freshet_shard_resets_total[30m])) > 3
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Shard {{ $labels.shard }} keeps losing its entries"}

      - alert: FreshetMismatch
        expr: increase(freshet_monitor_mismatched_total[1h]) > 0
        labels: {severity: critical}
        annotations: {summary: "An entry on {{ $labels.instance }} differed from the store"}

      - alert: FreshetTableDistrusted
        expr: max by (job, shard) (freshet_shard_distrusted_tables) > 0
        labels: {severity: critical}
        annotations: {summary: "A table of shard {{ $labels.shard }} had wrong entries twice, so its streamed rows are not stored"}

      - alert: FreshetEtcdUnreachable
        expr: freshet_etcd_connected == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot reach etcd, or etcd is out of space, so it can admit no new primary"}

      - alert: FreshetSilentPeers
        expr: freshet_nodes_silent > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not hear {{ $value }} of the other nodes"}

      - alert: FreshetBypassLeftOn
        expr: max by (job) (freshet_shard_bypassed) > 0 or max by (job) (freshet_bypassed_tables) > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "A table or shard has been bypassed for an hour"}

      - alert: FreshetShortOfMemory
        expr: freshet_copies_that_fit < freshet_copies
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} evicts rows that are being read; about {{ $value }} copies would fit"}

      - alert: FreshetFileDiffers
        expr: freshet_file_differs == 1
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "The file of {{ $labels.instance }} differs from the settings in force"}

      - alert: FreshetCertificateExpires
        expr: freshet_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within a week"}

      - alert: FreshetNodeRefusals
        expr: >
          sum by (job, instance) (rate(freshet_refusals_total{reason=~"overload|no_owner|other"}[2m]))
          / sum by (job, instance) (rate(freshet_read_duration_seconds_count[2m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} refuses {{ $value | humanizePercentage }} of its reads before they reach a shard"}
