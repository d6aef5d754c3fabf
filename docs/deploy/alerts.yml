# Prometheus rules for one network and one newsroom. They expect the job "wick".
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
        expr: (count(wick_authority_loss) or vector(0)) < 2
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Fewer than two authorities are up, so dead relays stay in use. Start them."
      - alert: WickNodesOutOfTheView
        expr: min(sum by (instance) (wick_authority_nodes{status!="working"})) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} nodes of the roster carry no traffic. The authorities' logs name them, in lines that say verdict."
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
        expr: (sum(wick_intake_shards) or vector(0)) < 60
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
        expr: sum(wick_intake_sessions) > 0.85 * max(wick_intake_sessions_limit)
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Over 85% of the sessions are taken. Delete spam, set keep_days, or raise admit."
      - alert: WickSpoolNearlyFull
        expr: wick_store_spool_bytes > 0.8 * wick_store_spool_cap_bytes
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "Uploads will soon wait. Check the desk's log for errors from the bucket, then see the runbook."
      - alert: WickNodeCannotWrite
        expr: wick_intake_unsaved_seconds > 30
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has saved nothing for {{ $value }} s. See its log, and run wick cluster status."
      - alert: LanternpostArchiveFailing
        expr: lanternpost_archive_failing == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot use the bucket, so documents get no receipts. Its log says why."
      - alert: WickUploadsStandStill
        expr: wick_intake_uploads_still_seconds > 120
        labels: {severity: page}
        annotations:
          summary: "Uploads wait at {{ $labels.instance }}, and none has moved for {{ $value }} s. The desk's /healthz says why."
      - alert: WickIndexNearlyFull
        expr: wick_intake_kept_memory_bytes > 0.7 * wick_intake_memory_limit_bytes
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The spool's index will fill memory_mib, and sources could then add nothing. Delete conversations, or raise it."
      - alert: WickDiskNearlyFull
        expr: wick_store_disk_free_bytes < 2e9
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has under 2 GB left on the spool's disk. Make room."
      - alert: WickCommitsSlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(wick_store_commit_seconds_bucket[5m]))) > 0.1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Saving on {{ $labels.instance }} adds over 100 ms to replies. Look for a slow disk, or a slow link between the nodes."
      - alert: WickRepliesStarved
        expr: sum(wick_intake_sessions_starved) > 10 + 0.05 * sum(wick_intake_sessions)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Many replies wait for reply blocks. Look for lost relays or gateways."
