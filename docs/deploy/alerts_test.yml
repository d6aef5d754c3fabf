# promtool test rules alerts_test.yml
#
# Each alert is given two good hours, in which it must be quiet, and two bad ones, in which it must fire.
# The test of the guide also runs the rules over what real nodes export.
rule_files: [alerts.yml]
evaluation_interval: 5m
tests:
  - name: an operator with one relay, and no authority or desk
    interval: 1m
    input_series:
      - {series: 'up{job="wick", instance="relay"}', values: 1x240}
      - {series: 'wick_authorities_majority{instance="relay"}', values: 1x240}
      - {series: 'wick_authorities_unheard{instance="relay"}', values: 0x240}
    promql_expr_test:
      - {eval_time: 4h, expr: ALERTS}

  - name: every desk of one cell has gone
    interval: 1m
    input_series:
      - {series: 'wick_intake_shards{cell="0"}', values: 60x240}
      - {series: 'wick_intake_shards{cell="1"}', values: 60x120 stale}
    promql_expr_test:
      - {eval_time: 2h, expr: 'count(ALERTS{alertname="WickShardsUnserved", alertstate="firing"})'}
      - {eval_time: 4h, expr: 'count(ALERTS{alertname="WickShardsUnserved", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'up{job="wick"}', values: 1+0x119 0+0x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="WickNodeDown", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickNodeDown", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'wick_authorities_majority', values: 1+0x119 0+0x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="WickAuthoritiesHaveNoMajority", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickAuthoritiesHaveNoMajority", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'wick_authorities_unheard', values: 0+0x119 1+0x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="WickAuthorityUnheard", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickAuthorityUnheard", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'wick_authority_file_refused{file="roster"}', values: 0+0x119 1+0x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="WickAuthorityRefusesFile", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickAuthorityRefusesFile", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'wick_authority_nodes{status="absent"}', values: 0+0x119 1+0x119}
      - {series: 'wick_authority_nodes{status="working"}', values: 11+0x119 10+0x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="WickNodesOutOfTheView", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickNodesOutOfTheView", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'wick_clock_error_seconds', values: 0+0x119 -60+0x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="WickClockWrong", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickClockWrong", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'wick_authority_loss', values: 0.3+0x119 0.5+0x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="WickLossHigh", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickLossHigh", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'wick_fill_percent', values: 20+0x119 75+0x119}
      - {series: 'wick_store_disk_free_bytes', values: 30000000000+0x119 30000000000-100000000x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickNodeFillingUp", alertstate="firing"})', exp_samples: [{value: 1}]}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickDiskNearlyFull", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'wick_packets_dropped_total{reason="overload"}', values: 0+0x119 0+10x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="WickNodeOverloaded", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickNodeOverloaded", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'wick_loops_total', values: 0+10x119 1200+10x119}
      - {series: 'wick_loops_returned_total', values: 0+7x119 840+0x119}
      - {series: 'wick_packets_sent_total', values: 1+0x119 1+0x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="WickLoopsAreNotReturning", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickLoopsAreNotReturning", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'wick_packets_dropped_total{reason="tampered"}', values: 0+1x119 120+600x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="WickPacketsTamperedWith", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickPacketsTamperedWith", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'wick_intake_shards', values: 60+0x119 40+0x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="WickShardsUnserved", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickShardsUnserved", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'wick_intake_replies_at_risk', values: 0+0x119 1+0x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="WickIntakeCannotReply", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickIntakeCannotReply", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'wick_intake_refusals_total', values: 0+0x119 0+5x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="WickNewsroomFull", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickNewsroomFull", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'wick_intake_sessions', values: 40000+0x119 55000+0x119}
      - {series: 'wick_intake_sessions_limit', values: 60000+0x119 60000+0x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="WickNewsroomNearlyFull", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickNewsroomNearlyFull", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'wick_store_spool_bytes', values: 100+0x119 900+0x119}
      - {series: 'wick_store_spool_cap_bytes', values: 1000+0x119 1000+0x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="WickSpoolNearlyFull", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickSpoolNearlyFull", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'wick_intake_unsaved_seconds', values: 0+0x119 60+0x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="WickNodeCannotWrite", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickNodeCannotWrite", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'wick_store_troubles{instance="a"}', values: 1+0x239}
      - {series: 'wick_store_troubles{instance="b"}', values: 0+0x119 2+0x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="WickNoDeskIsWell", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickNoDeskIsWell", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'wick_store_withdrawn', values: 0+0x119 1+0x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="WickDeskWithdrawn", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickDeskWithdrawn", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'wick_store_troubles', values: 1+0x239}
      - {series: 'wick_store_withdrawn', values: 1+0x119 0+0x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="WickDeskInTrouble", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickDeskInTrouble", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'lanternpost_archive_failing', values: 0+0x119 1+0x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="LanternpostArchiveFailing", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="LanternpostArchiveFailing", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'lanternpost_archive_lost_total', values: 0+0x119 1+1x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="LanternpostArchiveDamaged", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="LanternpostArchiveDamaged", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'lanternpost_archive_losses_total', values: 0+0x119 1+1x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="LanternpostArchiveMended", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="LanternpostArchiveMended", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'lanternpost_reminder_failing{channel="mail"}', values: 0+0x119 1+0x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="LanternpostRemindersFailing", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="LanternpostRemindersFailing", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'wick_intake_uploads_still_seconds', values: 5+0x119 300+0x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="WickUploadsStandStill", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickUploadsStandStill", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'wick_intake_work_bits', values: 0+0x119 25+0x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="WickOpeningsCostWork", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickOpeningsCostWork", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'wick_intake_strangers_rationed', values: 0+0x119 1+0x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="WickStrangersRationed", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickStrangersRationed", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'wick_intake_strain', values: 0+0x119 1+0x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="WickIntakeStrained", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickIntakeStrained", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'wick_intake_kept_memory_bytes', values: 100+0x119 800+0x119}
      - {series: 'wick_intake_memory_limit_bytes', values: 1000+0x119 1000+0x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="WickIndexNearlyFull", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickIndexNearlyFull", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'wick_store_disk_free_bytes', values: 8000000000+0x119 1000000000+0x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="WickDiskNearlyFull", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickDiskNearlyFull", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'wick_store_commit_seconds_bucket{le="0.05"}', values: 0+100x119 12000+0x119}
      - {series: 'wick_store_commit_seconds_bucket{le="0.5"}', values: 0+100x119 12000+100x119}
      - {series: 'wick_store_commit_seconds_bucket{le="+Inf"}', values: 0+100x119 12000+100x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="WickCommitsSlow", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickCommitsSlow", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'wick_intake_sessions_starved', values: 5+0x119 200+0x119}
      - {series: 'wick_intake_sessions', values: 1000+0x119 1000+0x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="WickRepliesStarved", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickRepliesStarved", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'wick_intake_certificate_seconds_left', values: 7000000+0x119 2000000+0x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="WickCertificateEndsSoon", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickCertificateEndsSoon", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'wick_intake_certificate_seconds_left', values: 2000000+0x119 500000+0x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="WickCertificateEnding", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickCertificateEnding", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'wick_intake_holds_root', values: 0+0x119 1+0x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="WickRootOnAServer", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickRootOnAServer", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'wick_store_scrub_lag_seconds', values: 600+0x119 3600+0x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="WickDeletedDataLingers", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickDeletedDataLingers", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'wick_store_not_overwritten_total', values: 0+0x119 0+1x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="WickDeletedDataNotOverwritten", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickDeletedDataNotOverwritten", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'wick_store_set_aside_folders', values: 1x1500}
    promql_expr_test:
      - {eval_time: 23h, expr: 'count(ALERTS{alertname="WickOldSpoolKept", alertstate="firing"})'}
      - {eval_time: 25h, expr: 'count(ALERTS{alertname="WickOldSpoolKept", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'wick_tls_certificate_seconds_left', values: 2500000+0x119 1000000+0x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="WickTLSCertificateEndsSoon", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickTLSCertificateEndsSoon", alertstate="firing"})', exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: 'wick_tls_certificate_seconds_left', values: 1000000+0x119 100000+0x119}
    promql_expr_test:
      - {eval_time: 115m, expr: 'count(ALERTS{alertname="WickTLSCertificateEnding", alertstate="firing"})'}
      - {eval_time: 235m, expr: 'count(ALERTS{alertname="WickTLSCertificateEnding", alertstate="firing"})', exp_samples: [{value: 1}]}

  - name: one desk makes a backup, makes the next six hours late, and then stops
    interval: 5m
    input_series:
      - {series: 'lanternpost_backup_age_seconds{instance="desk1"}', values: 0+300x359 0+300x600}
      - {series: 'lanternpost_backup_age_seconds{instance="desk2"}', values: Inf+0x960}
    promql_expr_test:
      - {eval_time: 29h, expr: 'count(ALERTS{alertname="LanternpostBackupStale", alertstate="firing"})'}
      - {eval_time: 77h, expr: 'count(ALERTS{alertname="LanternpostBackupStale", alertstate="firing"})'}
      - {eval_time: 79h, expr: 'count(ALERTS{alertname="LanternpostBackupStale", alertstate="firing"})', exp_samples: [{value: 1}]}

  - name: no backup is ever made
    interval: 5m
    input_series:
      - {series: 'lanternpost_backup_age_seconds', values: Inf+0x300}
    promql_expr_test:
      - {eval_time: 23h, expr: 'count(ALERTS{alertname="LanternpostBackupStale", alertstate="firing"})'}
      - {eval_time: 25h, expr: 'count(ALERTS{alertname="LanternpostBackupStale", alertstate="firing"})', exp_samples: [{value: 1}]}
