# docs/monitoring.md says what to do about each of these.
groups:
  - name: tallow
    rules:
      - alert: TallowNoLeader
        expr: >-
          (sum(tallow_sequencer_leads) == 0 or absent(tallow_sequencer_leads))
          unless on () tallow_sequencer_stalled{cause="archive"} == 1
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No sequencer leads, so no payment clears."}

      - alert: TallowHeldAfterOutage
        expr: tallow_sequencer_alarm{alarm="outage"} == 1
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No sequencer vouches for the bank, as after a power cut, so no payment clears until `tallow recover`."}

      - alert: TallowPaymentsStopped
        expr: min by (cause) (tallow_payments_stopped) == 1 or max by (cause) (tallow_sequencer_stalled) == 1
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No payment could clear, for the cause {{ $labels.cause }}."}

      - alert: TallowNoGateway
        expr: absent(tallow_ready{role="gateway"} == 1)
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No gateway is ready, so no payment could clear."}

      - alert: TallowCertificateInvalid
        expr: max by (node) (tallow_http_certificate_alarm{state="invalid"}) == 1
        labels: {severity: critical}
        annotations: {summary: "The public certificate of {{ $labels.node }} is out of date, so no wallet can connect."}

      - alert: TallowBooks
        expr: tallow_sequencer_alarm{alarm="books"} == 1
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.node }} turned away a spend that would create value. Keys may be stolen."}

      - alert: TallowStoreAwaitsRecovery
        expr: tallow_store_awaits_recovery > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.node }} has records that the bank may lack. Run `tallow recover`."}

      - alert: TallowReplicasDiffer
        expr: increase(tallow_store_digest_mismatches_total[1h]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.node }} holds other records than a replica."}

      - alert: TallowPaymentsFailing
        expr: >-
          sum(rate(tallow_gateway_responses_total{kind="swap", status=~"5.."}[1m]))
          / sum(rate(tallow_gateway_responses_total{kind="swap"}[1m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "More than 1% of payments get no answer."}

      - alert: TallowSeedMissing
        expr: tallow_signer_seed_missing == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.node }} lacks the seed of a keyset."}

      - alert: TallowNodeDown
        expr: up{job="tallow", may_stop!="true"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} does not answer."}

      - alert: TallowNodeNotReady
        expr: tallow_ready == 0 unless on (node) tallow_payments_stopped{cause=~"frozen|paused|archive|no_commits|full_disks"} == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} runs but cannot do its job."}

      - alert: TallowSequencerAlarm
        expr: tallow_sequencer_alarm{alarm!~"books|outage"} == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} has raised the alarm {{ $labels.alarm }}."}

      - alert: TallowNoArchive
        expr: max(tallow_archive_configured) == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The bank has no archive, so a fire or a restored disk could make spent coins good again."}

      - alert: TallowPaymentsSlow
        expr: >-
          histogram_quantile(0.99, sum by (le) (rate(tallow_gateway_latency_seconds_bucket{kind="swap"}[5m])))
          > 0.05 + 0.95 * scalar(max(tallow_sequencer_archives_first) or vector(0))
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The slowest 1% of payments take over 50 ms, or over 1 s at `at_risk = 0`."}

      - alert: TallowGatewayOverloaded
        expr: max by (node, cause) (avg_over_time(tallow_http_overloaded[2m])) > 0.5
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} is offered more {{ $labels.cause }} than it can take."}

      - alert: TallowCertificateExpiring
        expr: max by (node) (tallow_http_certificate_alarm{state="expiring"}) == 1
        labels: {severity: warning}
        annotations: {summary: "The public certificate of {{ $labels.node }} is overdue for renewal."}

      - alert: TallowLeaderUnstable
        expr: max(changes(tallow_sequencer_term[15m])) > 5
        labels: {severity: warning}
        annotations: {summary: "The sequencers keep holding elections."}

      - alert: TallowStoreBehind
        expr: tallow_store_position < scalar(max(tallow_sequencer_committed_position offset 1m))
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} is more than a minute behind the log."}

      - alert: TallowNoSpareStore
        expr: >-
          max by (in_zone) (tallow_sequencer_store_reserve) == 0
          and max by (in_zone) (max_over_time(tallow_sequencer_store_reserve[1d])) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Zone {{ $labels.in_zone }} could not restore the copies of another store."}

      - alert: TallowDiskDamaged
        expr: increase(tallow_runs_damage_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} read a block that failed its checksum."}

      - alert: TallowDiskFilling
        expr: tallow_disk_free_bytes / tallow_disk_size_bytes < 0.2
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} has under 20% of its disk left."}

      - alert: TallowForbiddenCall
        expr: increase(tallow_peer_forbidden_messages_total[1h]) > 0
        labels: {severity: critical}
        annotations: {summary: "A member sent {{ $labels.node }} a call that its role may not make."}

      - alert: TallowCallersRefused
        expr: rate(tallow_peer_refused_connections_total[1m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} keeps refusing a caller that is not a member."}
