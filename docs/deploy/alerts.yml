# Prometheus rules for one network and one newsroom. They expect the job "wick".
# Scrape only your own machines, whichever roles they have: no rule needs anyone else's.
# "page" means that sources are being turned away or kept waiting now.
groups:
  - name: wick-network
    rules:
      - alert: WickNodeDown
        expr: up{job="wick"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Start it; it needs nothing else."
      - alert: WickAuthoritiesHaveNoMajority
        expr: max(wick_authorities_majority) == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "None of your nodes hears most of the authorities, so dead relays stay in use. Run wick network status, and tell their operators."
      - alert: WickAuthorityUnheard
        expr: min(wick_authorities_unheard) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "None of your nodes hears {{ $value }} of the authorities. Run wick network status, and tell its operator."
      - alert: WickAuthorityRefusesFile
        expr: wick_authority_file_refused == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has refused its changed {{ $labels.file }} file, and may not start with it. Its log says why."
      - alert: WickNodesOutOfTheView
        expr: min(sum by (instance) (wick_authority_nodes{status!="working"})) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} nodes of the roster carry no traffic. Run wick network status, which says why."
      - alert: WickClockWrong
        expr: abs(wick_clock_error_seconds) > 5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.instance }} is off by {{ $value | humanizeDuration }}. It goes by the authorities' time meanwhile. Set it with NTP."
      - alert: WickLossHigh
        expr: quantile(0.5, wick_authority_loss) > 0.4
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "Probes find {{ $value | humanizePercentage }} of packets lost. Look at wick_packets_dropped_total, by node and reason."
      - alert: WickNodeOverloaded
        expr: rate(wick_packets_dropped_total{reason="overload"}[5m]) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} drops packets for want of capacity. Give it more, or add a node beside it."
      - alert: WickNodeFillingUp
        expr: wick_fill_percent >= 70
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has a table that is {{ $value }}% full; its log says which. Add a node beside it."
      - alert: WickLoopsAreNotReturning
        expr: rate(wick_loops_returned_total[10m]) < 0.3 * rate(wick_loops_total[10m]) and wick_packets_sent_total > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Few of {{ $labels.instance }}'s loops come back. If other relays' do, someone may be holding back its traffic to single out a packet."
      - alert: WickPacketsTamperedWith
        expr: rate(wick_packets_dropped_total{reason="tampered"}[5m]) > 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps getting altered packets. A source can cause this; if it goes on, suspect the hop before."

  - name: wick-newsroom
    rules:
      - alert: WickShardsUnserved
        # The second sum stands in, as zero, for a cell whose nodes have all gone.
        expr: (sum by (cell) (wick_intake_shards) or 0 * sum by (cell) (last_over_time(wick_intake_shards[1d]))) < 60
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Some conversations have no node. Run wick cluster status, which says what the cluster waits for."
      - alert: WickIntakeCannotReply
        expr: wick_intake_replies_at_risk > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot reach most first-layer relays, or most authorities. Its sessions pass to any node that can. Check its links."
      - alert: WickNewsroomFull
        expr: sum(rate(wick_intake_refusals_total[5m])) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "New sources are being refused. Delete spam, which frees its sessions, or raise admit."
      - alert: WickNewsroomNearlyFull
        expr: sum by (cell) (wick_intake_sessions) > 0.7 * max by (cell) (wick_intake_sessions_limit)
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Over 70% of the seats are taken, so a rush of newcomers will soon be slowed. Delete spam, set keep_days, or raise admit."
      - alert: WickOpeningsCostWork
        expr: wick_intake_work_bits > 23
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "So many sessions are opening that each costs seconds of work. If it is a flood, purge it afterwards; if a crowd, add a cell."
      - alert: WickStrangersRationed
        expr: wick_intake_strangers_rationed == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is so short of room that unanswered sources are slowed. The desk's /healthz says what to do."
      - alert: WickIntakeStrained
        expr: avg_over_time(wick_intake_strain[10m]) > 0.25
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }}'s commits are often slow. Give the nodes more cores or faster disks, or add a cell."
      - alert: WickSpoolNearlyFull
        expr: wick_store_spool_bytes > 0.8 * wick_store_spool_cap_bytes
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "Uploads will soon wait. Check the desk's log for errors from the bucket, then see the manual."
      - alert: WickNodeCannotWrite
        expr: wick_intake_unsaved_seconds > 30
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has saved nothing for {{ $value }} s. See its log, and run wick cluster status."
      - alert: WickNoDeskIsWell
        expr: min by (cell) (wick_store_troubles) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Every desk of a cell has some trouble. Run wick cluster status, which says what to do."
      - alert: WickDeskWithdrawn
        expr: avg_over_time(wick_store_withdrawn[15m]) > 0.3
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps giving its sources to desks that are better off, so the cell has none to spare. Its log says why."
      - alert: WickDeskInTrouble
        expr: wick_store_troubles > 0 unless wick_store_withdrawn == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has some trouble, and still has sources. Its /healthz says what to do."
      - alert: LanternpostArchiveFailing
        expr: lanternpost_archive_failing == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot use an archive. Unless another desk can, documents get no receipts, and with both down, earlier history cannot be read. Its log says why."
      - alert: LanternpostArchiveDamaged
        expr: increase(lanternpost_archive_lost_total[1h]) > 0 or lanternpost_archive_flawed_parts > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has found parts that some archive lacks, or that all do. Its /healthz says what to do."
      - alert: LanternpostArchiveMended
        expr: increase(lanternpost_archive_losses_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "One archive of {{ $labels.instance }} had lost data, which is copied back from the other. One desk's log says which: find out why."
      - alert: LanternpostBackupStale
        # One backup holds every cell, so any desk's counts. A new newsroom has a day to make its first.
        expr: min(lanternpost_backup_age_seconds) > 2 * 86400 and min(lanternpost_backup_age_seconds offset 1d)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "No whole backup has been made for two days, or none yet. Run lanternpost-desk backup, and see why the daily one does not succeed."
      - alert: LanternpostRemindersFailing
        expr: lanternpost_reminder_failing == 1
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "Editors are not getting their reminders by {{ $labels.channel }}. Run lanternpost-desk check."
      - alert: WickUploadsStandStill
        expr: wick_intake_uploads_still_seconds > 120
        labels: {severity: page}
        annotations:
          summary: "Uploads wait at {{ $labels.instance }}, and none has moved for {{ $value }} s. The desk's /healthz says why."
      - alert: WickIndexNearlyFull
        expr: wick_intake_kept_memory_bytes > 0.6 * wick_intake_memory_limit_bytes
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The spool's index takes over 60% of memory_mib, and at 75% unanswered sources are slowed. Delete conversations, or raise it."
      - alert: WickDiskNearlyFull
        expr: wick_store_disk_free_bytes < 2e9 or predict_linear(wick_store_disk_free_bytes[1h], 6 * 3600) < 0 and wick_store_disk_free_bytes offset 1h
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has under 2 GB left on the spool's disk, or will fill it within six hours. Make room."
      - alert: WickCommitsSlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(wick_store_commit_seconds_bucket[5m]))) > 0.3
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Saving on {{ $labels.instance }} adds over 0.3 s to replies, which 80 ms between the desks does not explain. See wick_store_sync_seconds, and the links."
      - alert: WickRepliesStarved
        expr: sum(wick_intake_sessions_starved) > 10 + 0.05 * sum(wick_intake_sessions)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Many replies wait for reply blocks. Look for lost relays or gateways."

  - name: wick-secrets
    rules:
      - alert: WickCertificateEndsSoon
        expr: min(wick_intake_certificate_seconds_left) < 30 * 86400
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "A desk's certificate ends in {{ $value | humanizeDuration }}. Run wick network init --root, or wick key certify, and install the result."
      - alert: WickCertificateEnding
        expr: min(wick_intake_certificate_seconds_left) < 7 * 86400
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "In {{ $value | humanizeDuration }} sources will send a desk nothing. Run wick network init --root, or wick key certify, and install the result."
      - alert: WickTLSCertificateEndsSoon
        expr: wick_tls_certificate_seconds_left < 15 * 86400
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "In {{ $value | humanizeDuration }} browsers will refuse {{ $labels.instance }}. Renew its TLS certificate, and see in its log that it takes the new one."
      - alert: WickTLSCertificateEnding
        expr: wick_tls_certificate_seconds_left < 2 * 86400
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The TLS certificate of {{ $labels.instance }} has under two days left, or has ended. Renew it, and see in its log that it takes the new one."
      - alert: WickRootOnAServer
        expr: wick_intake_holds_root == 1
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} holds the root key, so its theft could not be undone. Give it a file from wick key certify."
      - alert: WickDeletedDataLingers
        expr: wick_store_scrub_lag_seconds > 1800
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is not overwriting what has been deleted. Its log says why."
      - alert: WickDeletedDataNotOverwritten
        expr: increase(wick_store_not_overwritten_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} dropped a file without overwriting it. See its log."
      - alert: WickOldSpoolKept
        expr: wick_store_set_aside_folders > 0
        for: 1d
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps an old spool, with any tips deleted since. Once the cluster is well, rename it to end in .erase."
