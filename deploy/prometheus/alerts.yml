# Example rules for one cluster. alerts-test.yml has their promtool tests.
groups:
  - name: beacon
    rules:
      - alert: BeaconPairUnavailable
        expr: max by (pair) (beacon_pair_available) == 0 unless on (pair) beacon_pair_info{trading_status="DELISTED"}
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.pair }} accepts no orders; beacon status gives the reason."
          runbook_url: docs/runbooks.md#runbooks
      - alert: BeaconPairUnreconciled
        expr: max by (pair) (beacon_pair_unreconciled) == 1 unless on (pair) beacon_pair_info{trading_status="DELISTED"}
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.pair }} neither trades nor transfers until its funds are reconciled."
          runbook_url: docs/runbooks.md#unreconciled-funds
      - alert: BeaconNoGateway
        # A running gateway is also not ready while one pair has no owner, which BeaconPairUnavailable reports.
        expr: >
          max(beacon_cluster_member_ready{member=~"gateway-.*"}) == 0
          unless (min(max by (pair) (beacon_pair_available)) == 0 and count(beacon_gateway_sessions))
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "No gateway is ready, so nobody can trade; beacon status gives the reason."
          runbook_url: docs/runbooks.md#runbooks
      - alert: BeaconJournalQuorumLost
        expr: max by (journal_group) (beacon_cluster_journal_voting_replicas) < 2
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "Journal group {{ $labels.journal_group }} has fewer than 2 voting replicas."
          runbook_url: docs/runbooks.md#quorum-loss
      - alert: BeaconNoLeader
        expr: absent(beacon_coordinator_leader == 1)
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "No coordinator leads, so no pair is moved, and takeovers need a majority of the coordinators."
          runbook_url: docs/runbooks.md#quorum-loss
      - alert: BeaconPairLatencyHigh
        expr: max by (pair) (beacon_pair_ack_p99_seconds) > 0.05 or max by (pair) (beacon_pair_waiting_seconds) > 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Acks on {{ $labels.pair }} take longer than 50 ms."
          runbook_url: docs/runbooks.md#hot-pair
      - alert: BeaconOrdersRefused
        expr: sum by (pair) (rate(beacon_pair_refusals_total[30s])) > 1
        for: 45s
        labels: {severity: page}
        annotations:
          summary: "Gateways refuse orders on {{ $labels.pair }}."
          runbook_url: docs/runbooks.md#hot-pair
      - alert: BeaconMigrationNotConverging
        expr: max by (pair) (beacon_migration_age_seconds) > 30
        labels: {severity: page}
        annotations:
          summary: "The migration of {{ $labels.pair }} has run for more than 30 s."
          runbook_url: docs/runbooks.md#catch-up-does-not-converge
      - alert: BeaconDiskAlmostFull
        expr: beacon_disk_bytes{state="free"} / ignoring (state) beacon_disk_bytes{state="total"} < 0.1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The data disk of {{ $labels.instance }} is more than 90% full."
          runbook_url: docs/runbooks.md#full-disk
      - alert: BeaconJournalReplicaDown
        expr: max by (journal_group) (beacon_cluster_journal_ready_replicas) < 3
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Journal group {{ $labels.journal_group }} has reduced redundancy; beacon status gives the reason."
          runbook_url: docs/runbooks.md#damaged-disk
      - alert: BeaconCheckpointsMissing
        expr: beacon_partition_missing_checkpoint_pairs > 0 or beacon_journal_uncopied_checkpoint_pairs > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks checkpoints of {{ $value }} pairs, so their takeover or restore can be slow."
          runbook_url: docs/runbooks.md#missing-checkpoints
      - alert: BeaconJournalSyncSlow
        expr: rate(beacon_journal_sync_seconds_total[1m]) / rate(beacon_journal_syncs_total[1m]) > 0.01
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The mean sync of {{ $labels.instance }} takes more than 10 ms."
          runbook_url: docs/runbooks.md#failed-or-slow-member
      - alert: BeaconNodeDown
        expr: up{job="beacon"} == 0 or beacon_node_healthy == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer, or an event loop is stalled."
          runbook_url: docs/runbooks.md#failed-or-slow-member
      - alert: BeaconMemberSlow
        expr: beacon_cluster_member_slow_seconds > 60
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} has been slower than its peers for {{ $value | humanizeDuration }}."
          runbook_url: docs/runbooks.md#failed-or-slow-member
      - alert: BeaconNodeNotReady
        expr: beacon_node_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready; its /ready gives the reason."
          runbook_url: docs/runbooks.md#failed-or-slow-member
      - alert: BeaconPairTakenOver
        expr: delta((max by (pair) (beacon_pair_term > 0))[5m:5s]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.pair }} was taken over in the last 5 min."
          runbook_url: docs/runbooks.md#failed-or-slow-member
      - alert: BeaconMigrationAborted
        expr: sum(increase(beacon_migrations_finished_total{result="aborted"}[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "A migration was aborted; beacon pair history gives the reason."
          runbook_url: docs/runbooks.md#catch-up-does-not-converge
      - alert: BeaconPartitionSaturated
        expr: max by (partition) (beacon_cluster_partition_utilization) > 0.9
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "partition-{{ $labels.partition }} is above 90% of its capacity."
          runbook_url: docs/runbooks.md#hot-pair
      - alert: BeaconNoFreeSpare
        expr: max(beacon_cluster_free_spares) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "No spare is free for the next hot pair."
          runbook_url: docs/runbooks.md#hot-pair
      - alert: BeaconPolicyOff
        expr: max(beacon_cluster_policy_enabled) == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Automatic migration is off."
          runbook_url: docs/runbooks.md#hot-pair
      - alert: BeaconCertificateExpiring
        expr: beacon_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 21 days."
          runbook_url: docs/runbooks.md#expiring-certificate
      - alert: BeaconArchiveDiskAlmostFull
        expr: >-
          beacon_journal_archive_disk_bytes{state="free"}
          / ignoring (state) beacon_journal_archive_disk_bytes{state="total"} < 0.2
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The file system of {{ $labels.directory }} on {{ $labels.instance }} is more than 80% full."
          runbook_url: docs/runbooks.md#full-disk
      - alert: BeaconFeedLagging
        expr: beacon_feed_lag_seconds > 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A stream of {{ $labels.instance }} is more than 1 s behind its pair."
          runbook_url: docs/runbooks.md#failed-or-slow-member
      - alert: BeaconSinkLagging
        # The API reads the lag from the database, so it also reports a sink that has stopped.
        expr: beacon_sink_lag_seconds > 10 or beacon_api_sink_lag_seconds > 10
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "The PostgreSQL sink is stopped or over 10 s behind, so the REST API serves old orders and fills."
          runbook_url: docs/postgres.md#supervision
      - alert: BeaconZoneLossNotSurvivable
        expr: max by (zone) (beacon_cluster_zone_survivable) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The other zones could not do the work of zone {{ $labels.zone }}; beacon status gives the reason."
          runbook_url: docs/runbooks.md#zone-loss
