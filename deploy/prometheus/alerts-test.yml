# Run with: promtool test rules alerts-test.yml
# In each case the first minute is healthy and raises no alert, and the named alert fires at 35 min.
rule_files: [alerts.yml]
evaluation_interval: 5s
tests:
  - interval: 5s
    input_series:
      - {series: 'beacon_cluster_member_ready{member="gateway-0"}', values: 1x11 0x480}
      - {series: 'beacon_cluster_member_ready{member="gateway-1"}', values: 0x492}
      - {series: 'beacon_cluster_member_ready{member="feed-0"}', values: 1x492}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="BeaconNoGateway"}', eval_time: 55s, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="BeaconNoGateway", alertstate="firing"})', eval_time: 35m, exp_samples: [{value: 1}]}
  - interval: 5s
    input_series:
      - {series: 'beacon_pair_available{pair="A"}', values: 1x11 0x480}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="BeaconPairUnavailable"}', eval_time: 55s, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="BeaconPairUnavailable", alertstate="firing"})', eval_time: 35m, exp_samples: [{value: 1}]}
  - interval: 5s
    input_series:
      - {series: 'beacon_cluster_journal_voting_replicas{journal_group="0"}', values: 3x11 1x480}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="BeaconJournalQuorumLost"}', eval_time: 55s, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="BeaconJournalQuorumLost", alertstate="firing"})', eval_time: 35m, exp_samples: [{value: 1}]}
  - interval: 5s
    input_series:
      - {series: 'beacon_pair_ack_p99_seconds{pair="A"}', values: 0.01x11 0.2x480}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="BeaconPairLatencyHigh"}', eval_time: 55s, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="BeaconPairLatencyHigh", alertstate="firing"})', eval_time: 35m, exp_samples: [{value: 1}]}
  - interval: 5s
    input_series:
      - {series: 'beacon_pair_ack_p99_seconds{pair="A"}', values: 0x492}
      - {series: 'beacon_pair_waiting_seconds{pair="A"}', values: 0x11 2+5x480}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="BeaconPairLatencyHigh"}', eval_time: 55s, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="BeaconPairLatencyHigh", alertstate="firing"})', eval_time: 35m, exp_samples: [{value: 1}]}
  - interval: 5s
    input_series:
      - {series: 'beacon_pair_refusals_total{pair="A"}', values: 0x11 0+100x480}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="BeaconOrdersRefused"}', eval_time: 55s, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="BeaconOrdersRefused", alertstate="firing"})', eval_time: 35m, exp_samples: [{value: 1}]}
  - interval: 5s
    input_series:
      - {series: 'beacon_migration_age_seconds{pair="A"}', values: 0x11 0+5x480}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="BeaconMigrationNotConverging"}', eval_time: 55s, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="BeaconMigrationNotConverging", alertstate="firing"})', eval_time: 35m, exp_samples: [{value: 1}]}
  - interval: 5s
    input_series:
      - {series: 'beacon_disk_bytes{state="free"}', values: 50x11 5x480}
      - {series: 'beacon_disk_bytes{state="total"}', values: 100x492}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="BeaconDiskAlmostFull"}', eval_time: 55s, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="BeaconDiskAlmostFull", alertstate="firing"})', eval_time: 35m, exp_samples: [{value: 1}]}
  - interval: 5s
    input_series:
      - {series: 'beacon_cluster_journal_ready_replicas{journal_group="0"}', values: 3x11 2x480}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="BeaconJournalReplicaDown"}', eval_time: 55s, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="BeaconJournalReplicaDown", alertstate="firing"})', eval_time: 35m, exp_samples: [{value: 1}]}
  - interval: 5s
    input_series:
      - {series: 'beacon_partition_missing_checkpoint_pairs{instance="a"}', values: 0x11 2x480}
      - {series: 'beacon_journal_uncopied_checkpoint_pairs{instance="b"}', values: 0x11 2x480}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="BeaconCheckpointsMissing"}', eval_time: 55s, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="BeaconCheckpointsMissing", alertstate="firing"})', eval_time: 35m, exp_samples: [{value: 2}]}
  - interval: 5s
    input_series:
      - {series: 'beacon_journal_sync_seconds_total', values: 0x11 0+5x480}
      - {series: 'beacon_journal_syncs_total', values: 0+100x492}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="BeaconJournalSyncSlow"}', eval_time: 55s, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="BeaconJournalSyncSlow", alertstate="firing"})', eval_time: 35m, exp_samples: [{value: 1}]}
  - interval: 5s
    input_series:
      - {series: 'up{job="beacon"}', values: 1x11 0x480}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="BeaconNodeDown"}', eval_time: 55s, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="BeaconNodeDown", alertstate="firing"})', eval_time: 35m, exp_samples: [{value: 1}]}
  - interval: 5s
    input_series:
      - {series: 'beacon_node_ready', values: 1x11 0x480}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="BeaconNodeNotReady"}', eval_time: 55s, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="BeaconNodeNotReady", alertstate="firing"})', eval_time: 35m, exp_samples: [{value: 1}]}
  - interval: 5s
    input_series:
      - {series: 'beacon_pair_term{pair="A"}', values: 0x2 1x400 2x90}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="BeaconPairTakenOver"}', eval_time: 55s, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="BeaconPairTakenOver", alertstate="firing"})', eval_time: 35m, exp_samples: [{value: 1}]}
  - interval: 5s
    input_series:
      - {series: 'beacon_migrations_finished_total{result="aborted"}', values: 0x400 1x90}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="BeaconMigrationAborted"}', eval_time: 55s, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="BeaconMigrationAborted", alertstate="firing"})', eval_time: 35m, exp_samples: [{value: 1}]}
  - interval: 5s
    input_series:
      - {series: 'beacon_cluster_partition_utilization{partition="1"}', values: 0.5x11 0.95x480}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="BeaconPartitionSaturated"}', eval_time: 55s, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="BeaconPartitionSaturated", alertstate="firing"})', eval_time: 35m, exp_samples: [{value: 1}]}
  - interval: 5s
    input_series:
      - {series: 'beacon_cluster_free_spares', values: 1x11 0x480}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="BeaconNoFreeSpare"}', eval_time: 55s, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="BeaconNoFreeSpare", alertstate="firing"})', eval_time: 35m, exp_samples: [{value: 1}]}
  - interval: 5s
    input_series:
      - {series: 'beacon_cluster_policy_enabled', values: 1x11 0x480}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="BeaconPolicyOff"}', eval_time: 55s, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="BeaconPolicyOff", alertstate="firing"})', eval_time: 35m, exp_samples: [{value: 1}]}
  - interval: 5s
    input_series:
      - {series: 'beacon_coordinator_leader', values: 1x11 0x480}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="BeaconNoLeader"}', eval_time: 55s, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="BeaconNoLeader", alertstate="firing"})', eval_time: 35m, exp_samples: [{value: 1}]}
  - interval: 5s
    input_series:
      - {series: 'beacon_certificate_expiry_timestamp_seconds', values: 1814460x492}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="BeaconCertificateExpiring"}', eval_time: 55s, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="BeaconCertificateExpiring", alertstate="firing"})', eval_time: 35m, exp_samples: [{value: 1}]}
  - interval: 5s
    input_series:
      - {series: 'beacon_journal_archive_disk_bytes{state="free", directory="/a"}', values: 50x11 15x480}
      - {series: 'beacon_journal_archive_disk_bytes{state="total", directory="/a"}', values: 100x492}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="BeaconArchiveDiskAlmostFull"}', eval_time: 55s, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="BeaconArchiveDiskAlmostFull", alertstate="firing"})', eval_time: 35m, exp_samples: [{value: 1}]}
  - interval: 5s
    input_series:
      - {series: 'beacon_feed_lag_seconds', values: 0x11 3x480}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="BeaconFeedLagging"}', eval_time: 55s, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="BeaconFeedLagging", alertstate="firing"})', eval_time: 35m, exp_samples: [{value: 1}]}
  - interval: 5s
    input_series:
      - {series: 'beacon_pair_unreconciled{pair="A"}', values: 0x11 1x480}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="BeaconPairUnreconciled"}', eval_time: 55s, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="BeaconPairUnreconciled", alertstate="firing"})', eval_time: 35m, exp_samples: [{value: 1}]}
  # One sink falls behind. Another has stopped, which only its API reports.
  - interval: 5s
    input_series:
      - {series: 'beacon_sink_lag_seconds{instance="sink-0"}', values: 1x11 1+2x480}
      - {series: 'beacon_sink_lag_seconds{instance="sink-1"}', values: 1.5x492}
      - {series: 'beacon_api_sink_lag_seconds{instance="api-0"}', values: 1x11 1+5x480}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="BeaconSinkLagging"}', eval_time: 55s, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="BeaconSinkLagging", alertstate="firing"})', eval_time: 35m, exp_samples: [{value: 2}]}
  # One member is slow for 30 s, and another stays slow.
  - interval: 5s
    input_series:
      - {series: 'beacon_cluster_member_slow_seconds{member="partition-0"}', values: 0+5x6 0x60}
      - {series: 'beacon_cluster_member_slow_seconds{member="gateway-0"}', values: 0+5x66}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="BeaconMemberSlow"}', eval_time: 1m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="BeaconMemberSlow", alertstate="firing"})', eval_time: 5m, exp_samples: [{value: 1}]}
  # One pair has no owner, and the gateway stops after 10 min.
  - interval: 5s
    input_series:
      - {series: 'beacon_cluster_member_ready{member="gateway-0"}', values: 1x11 0x480}
      - {series: 'beacon_pair_available{pair="A"}', values: 1x11 0x480}
      - {series: 'beacon_pair_available{pair="B"}', values: 1x492}
      - {series: beacon_gateway_sessions, values: 5x120 stale}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="BeaconNoGateway"}', eval_time: 5m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="BeaconNoGateway", alertstate="firing"})', eval_time: 35m, exp_samples: [{value: 1}]}
  # A journal group without a quorum has an open, a halted and a delisted pair.
  - interval: 5s
    input_series:
      - {series: 'beacon_pair_available{pair="A"}', values: 1x11 0x480}
      - {series: 'beacon_pair_available{pair="B"}', values: 1x11 0x480}
      - {series: 'beacon_pair_available{pair="C"}', values: 1x11 0x480}
      - {series: 'beacon_pair_info{pair="A", trading_status="OPEN"}', values: 1x492}
      - {series: 'beacon_pair_info{pair="B", trading_status="HALTED"}', values: 1x492}
      - {series: 'beacon_pair_info{pair="C", trading_status="DELISTED"}', values: 1x492}
    promql_expr_test:
      - {expr: 'ALERTS{pair="C"}', eval_time: 35m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="BeaconPairUnavailable", alertstate="firing"})', eval_time: 35m, exp_samples: [{value: 2}]}
  - interval: 5s
    input_series:
      - {series: 'beacon_cluster_zone_survivable{zone="a"}', values: 1x11 0x480}
      - {series: 'beacon_cluster_zone_survivable{zone="b"}', values: 1x492}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="BeaconZoneLossNotSurvivable"}', eval_time: 55s, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="BeaconZoneLossNotSurvivable", alertstate="firing"})', eval_time: 35m, exp_samples: [{value: 1}]}
