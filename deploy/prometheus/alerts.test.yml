# Each alert must fire for the instance `bad`, and not for `good`, which comes close.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="larkspur-member",instance="bad"}', values: 0x60 }
      - { series: 'up{job="larkspur-member",instance="good"}', values: 1 1 1 1 0 1x60 }
    alert_rule_test:
      - alertname: LarkspurDown
        eval_time: 5m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page, job: larkspur-member }
            exp_annotations:
              summary: Prometheus cannot scrape this process.
              runbook: runbook.md#a-member-is-not-ready
  - interval: 1m
    input_series:
      - { series: 'larkspur_ready{instance="bad"}', values: 0x60 }
      - { series: 'larkspur_ready{instance="good"}', values: 1x6 0x3 1x50 }
    alert_rule_test:
      - alertname: LarkspurNotReady
        eval_time: 10m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page }
            exp_annotations:
              summary: The member refuses transactions, or does not vote.
              runbook: runbook.md#a-member-is-not-ready
  - interval: 1m
    input_series:
      - { series: 'larkspur_certified_height{instance="bad"}', values: 5x60 }
      - { series: 'larkspur_certified_height{instance="good"}', values: 5+60x60 }
    alert_rule_test:
      - alertname: LarkspurNoCertificates
        eval_time: 10m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page }
            exp_annotations:
              summary: No batch has been certified, not even an empty one.
              runbook: runbook.md#the-committee-has-stopped
  - interval: 1m
    input_series:
      - { series: 'larkspur_connected_members{instance="bad"}', values: 20x60 }
      - { series: 'larkspur_connected_members{instance="good"}', values: 21x60 }
      - { series: 'larkspur_quorum{instance="bad"}', values: 21x60 }
      - { series: 'larkspur_quorum{instance="good"}', values: 21x60 }
    alert_rule_test:
      - alertname: LarkspurNoMemberToSpare
        eval_time: 10m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page }
            exp_annotations:
              summary: As this member sees it, one more failure stops the committee.
              runbook: runbook.md#the-committee-has-stopped
  - interval: 1m
    input_series:
      - { series: 'larkspur_confirmation_latency_seconds_bucket{le="1.0",instance="bad"}', values: 0+980x60 }
      - { series: 'larkspur_confirmation_latency_seconds_bucket{le="1.0",instance="good"}', values: 0+995x60 }
      - { series: 'larkspur_confirmation_latency_seconds_bucket{le="2.5",instance="bad"}', values: 0+1000x60 }
      - { series: 'larkspur_confirmation_latency_seconds_bucket{le="2.5",instance="good"}', values: 0+1000x60 }
      - { series: 'larkspur_confirmation_latency_seconds_bucket{le="+Inf",instance="bad"}', values: 0+1000x60 }
      - { series: 'larkspur_confirmation_latency_seconds_bucket{le="+Inf",instance="good"}', values: 0+1000x60 }
    alert_rule_test:
      - alertname: LarkspurHighLatency
        eval_time: 15m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations:
              summary: More than 1% of confirmations take over a second.
              runbook: runbook.md#high-latency-and-overload
  - interval: 1m
    input_series:
      - { series: 'larkspur_confirmation_latency_seconds_bucket{le="0.3",instance="bad"}', values: 0+400x60 }
      - { series: 'larkspur_confirmation_latency_seconds_bucket{le="0.3",instance="good"}', values: 0+600x60 }
      - { series: 'larkspur_confirmation_latency_seconds_bucket{le="0.5",instance="bad"}', values: 0+1000x60 }
      - { series: 'larkspur_confirmation_latency_seconds_bucket{le="0.5",instance="good"}', values: 0+1000x60 }
      - { series: 'larkspur_confirmation_latency_seconds_bucket{le="+Inf",instance="bad"}', values: 0+1000x60 }
      - { series: 'larkspur_confirmation_latency_seconds_bucket{le="+Inf",instance="good"}', values: 0+1000x60 }
    alert_rule_test:
      - alertname: LarkspurHighMedianLatency
        eval_time: 15m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations:
              summary: Most confirmations take over 300 ms.
              runbook: runbook.md#high-latency-and-overload
  - interval: 1m
    input_series:
      - { series: 'larkspur_peer_slow{peer="bad"}', values: 1x60 }
      - { series: 'larkspur_peer_slow{peer="good"}', values: 0x12 1 0x47 }
    alert_rule_test:
      - alertname: LarkspurSlowPeer
        eval_time: 15m
        exp_alerts:
          - exp_labels: { peer: bad, severity: warning }
            exp_annotations:
              summary: This peer is much farther away, or much shorter of CPU, than most.
              runbook: runbook.md#a-slow-member
  - interval: 1m
    input_series:
      - { series: 'larkspur_peer_slow_terms_total{peer="bad"}', values: 0x14 1x14 2x14 3x15 }
      - { series: 'larkspur_peer_slow_terms_total{peer="good"}', values: 0x14 1x14 2x30 }
    alert_rule_test:
      - alertname: LarkspurSlowLeader
        eval_time: 60m
        exp_alerts:
          - exp_labels: { peer: bad, severity: warning }
            exp_annotations:
              summary: This peer has led so slowly that it was asked to hand over, three times in an hour.
              runbook: runbook.md#a-slow-member
  - interval: 1m
    input_series:
      - { series: 'larkspur_refusals_total{code="overloaded",instance="bad"}', values: 0+600x60 }
      - { series: 'larkspur_refusals_total{code="overloaded",instance="good"}', values: 0x60 }
      - { series: 'larkspur_refusals_total{code="bad_signature",instance="bad"}', values: 0x60 }
      - { series: 'larkspur_refusals_total{code="bad_signature",instance="good"}', values: 0+600x60 }
    alert_rule_test:
      - alertname: LarkspurOverloaded
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations:
              summary: Transactions are being refused for lack of capacity.
              runbook: runbook.md#high-latency-and-overload
  - interval: 1m
    input_series:
      - { series: 'larkspur_sync_seconds_bucket{le="0.128",instance="bad"}', values: 0+980x60 }
      - { series: 'larkspur_sync_seconds_bucket{le="0.128",instance="good"}', values: 0+995x60 }
      - { series: 'larkspur_sync_seconds_bucket{le="0.256",instance="bad"}', values: 0+1000x60 }
      - { series: 'larkspur_sync_seconds_bucket{le="0.256",instance="good"}', values: 0+1000x60 }
      - { series: 'larkspur_sync_seconds_bucket{le="+Inf",instance="bad"}', values: 0+1000x60 }
      - { series: 'larkspur_sync_seconds_bucket{le="+Inf",instance="good"}', values: 0+1000x60 }
    alert_rule_test:
      - alertname: LarkspurSlowDisk
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations:
              summary: More than 1% of syncs take over 128 ms.
              runbook: runbook.md#high-latency-and-overload
  - interval: 1m
    input_series:
      - { series: 'larkspur_disk_damage_total{instance="bad"}', values: 1x60 }
      - { series: 'larkspur_disk_damage_total{instance="good"}', values: 0x60 }
    alert_rule_test:
      - alertname: LarkspurDiskDamage
        eval_time: 5m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations:
              summary: The member has found damage on its disk since it started.
              runbook: runbook.md#a-damaged-disk
  - interval: 1m
    input_series:
      - { series: 'larkspur_free_disk_bytes{instance="bad"}', values: 70e9-1e9x60 }
      - { series: 'larkspur_free_disk_bytes{instance="good"}', values: 200e9-1e9x60 }
    alert_rule_test:
      - alertname: LarkspurDiskFilling
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page }
            exp_annotations:
              summary: At this rate, less than 1 GiB is free within an hour.
              runbook: runbook.md#sizing-and-retention
  - interval: 1m
    input_series:
      - { series: 'larkspur_clock_timestamp_seconds{instance="bad"}', values: -1.5+60x60 }
      - { series: 'larkspur_clock_timestamp_seconds{instance="good"}', values: 0.2+60x60 }
    alert_rule_test:
      - alertname: LarkspurWrongClock
        eval_time: 10m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page }
            exp_annotations:
              summary: The member's clock and Prometheus's differ by over a second.
              runbook: runbook.md#a-wrong-clock
  - interval: 1m
    input_series:
      - { series: 'larkspur_settled_height{instance="bad"}', values: 7x60 }
      - { series: 'larkspur_settled_height{instance="good"}', values: 7x12 8x12 9x12 10x30 }
    alert_rule_test:
      - { alertname: LarkspurNotSettling, eval_time: 11m, exp_alerts: [] }
      - alertname: LarkspurNotSettling
        eval_time: 40m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page }
            exp_annotations:
              summary: Nothing has settled for half an hour, so nothing is pruned.
              runbook: runbook.md#a-stalled-ledger
  - interval: 1m
    input_series:
      - { series: 'larkspur_peer_violations_total{instance="bad"}', values: 0x5 1x55 }
      - { series: 'larkspur_peer_violations_total{instance="good"}', values: 3x60 }
    alert_rule_test:
      - alertname: LarkspurPeerViolation
        eval_time: 10m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations:
              summary: A peer sent a message that no honest member sends.
              runbook: runbook.md#a-peer-violated-the-protocol
  - interval: 1m
    input_series:
      - { series: 'larkspur_peer_throttles_total{instance="bad"}', values: 0x5 1x55 }
      - { series: 'larkspur_peer_throttles_total{instance="good"}', values: 3x60 }
    alert_rule_test:
      - alertname: LarkspurPeerFloods
        eval_time: 10m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations:
              summary: A peer exceeded its rate limit.
              runbook: runbook.md#a-peer-floods
  - interval: 1m
    input_series:
      - { series: 'larkspur_twin_links_total{instance="bad"}', values: 0x5 1x55 }
      - { series: 'larkspur_twin_links_total{instance="good"}', values: 3x60 }
    alert_rule_test:
      - alertname: LarkspurKeyRunsTwice
        eval_time: 10m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page }
            exp_annotations:
              summary: A peer's key runs in two processes at once.
              runbook: runbook.md#a-key-runs-twice
  - interval: 1m
    input_series:
      - { series: 'larkspur_ledger_round_closed_timestamp_seconds{instance="bad"}', values: 60x60 }
      - { series: 'larkspur_ledger_round_closed_timestamp_seconds{instance="good"}', values: 720x60 }
      - { series: 'larkspur_ledger_round{instance="bad"}', values: 1x60 }
      - { series: 'larkspur_ledger_round{instance="good"}', values: 1x60 }
    alert_rule_test:
      - alertname: LarkspurLedgerStalled
        eval_time: 30m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page }
            exp_annotations:
              summary: No round has closed for 25 minutes.
              runbook: runbook.md#a-stalled-ledger
  - interval: 1m
    input_series:
      - { series: 'larkspur_ledger_posted_height{instance="bad"}', values: 7x60 }
      - { series: 'larkspur_ledger_posted_height{instance="good"}', values: 7+60x60 }
    alert_rule_test:
      - alertname: LarkspurLedgerGetsNoPosts
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page }
            exp_annotations:
              summary: No batch has reached the ledger.
              runbook: runbook.md#a-stalled-ledger
  - interval: 1m
    input_series:
      - { series: 'larkspur_ledger_free_disk_bytes{instance="bad"}', values: 1e12-1e9x60 }
      - { series: 'larkspur_ledger_free_disk_bytes{instance="good"}', values: 2e12-1e9x60 }
    alert_rule_test:
      - alertname: LarkspurLedgerDiskFilling
        eval_time: 30m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations:
              summary: At this rate, the ledger runs out of disk within a day.
              runbook: runbook.md#sizing-and-retention
  - interval: 1m
    input_series:
      - { series: 'larkspur_watcher_alarms{instance="bad"}', values: 0 0 1x60 }
      - { series: 'larkspur_watcher_alarms{instance="good"}', values: 0x60 }
    alert_rule_test:
      - alertname: LarkspurPromiseBroken
        eval_time: 2m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page }
            exp_annotations:
              summary: The watcher has proof of a broken promise. Stop accepting pre-confirmations.
              runbook: runbook.md#evidence-appears
  - interval: 1m
    input_series:
      - { series: 'larkspur_watcher_log_timestamp_seconds{instance="bad"}', values: 60x60 }
      - { series: 'larkspur_watcher_log_timestamp_seconds{instance="good"}', values: 0+60x60 }
    alert_rule_test:
      - alertname: LarkspurWatcherBlind
        eval_time: 10m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page }
            exp_annotations:
              summary: The watcher sees no new batches, so it could miss a fork.
              runbook: runbook.md#the-committee-has-stopped
  - interval: 1m
    input_series:
      - { series: 'larkspur_watcher_held_preconfirmations{instance="bad"}', values: 1x60 }
      - { series: 'larkspur_watcher_held_preconfirmations{instance="good"}', values: 0x12 1x3 0x45 }
    alert_rule_test:
      - alertname: LarkspurCertificateNotServed
        eval_time: 15m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page }
            exp_annotations:
              summary: A client holds a certificate that no member serves.
              runbook: runbook.md#evidence-appears
  - interval: 1m
    input_series:
      - { series: 'larkspur_waits_for_archives{instance="bad"}', values: 1x60 }
      - { series: 'larkspur_ledger_waits_for_archives{instance="ledger"}', values: 1x60 }
      - { series: 'larkspur_waits_for_archives{instance="good"}', values: 0x6 1x3 0x50 }
    alert_rule_test:
      - alertname: LarkspurWaitsForArchives
        eval_time: 10m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations: &waits-for-archives
              summary: This node cannot prune, as too few archives have a batch.
              runbook: runbook.md#an-archive
          - exp_labels: { instance: ledger, severity: warning }
            exp_annotations: *waits-for-archives
  - interval: 1m
    input_series:
      - { series: 'larkspur_follower_waits_for_history{instance="bad"}', values: 1x60 }
      - { series: 'larkspur_waits_for_history{instance="good"}', values: 0x6 1x3 0x50 }
    alert_rule_test:
      - alertname: LarkspurWaitsForHistory
        eval_time: 10m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations:
              summary: This node waits for history that nobody gives it.
              runbook: runbook.md#an-archive
  - interval: 1m
    input_series:
      - { series: 'larkspur_quorum_lost{instance="bad"}', values: 1x60 }
      - { series: 'larkspur_quorum_lost{instance="good"}', values: 0x60 }
    alert_rule_test:
      - alertname: LarkspurQuorumLost
        eval_time: 2m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page }
            exp_annotations:
              summary: A quorum of members have lost or old disks. Waiting will not help.
              runbook: runbook.md#a-quorum-is-lost
  - interval: 1m
    input_series:
      - { series: 'larkspur_reaches_ledger{instance="bad"}', values: 0x60 }
      - { series: 'larkspur_reaches_ledger{instance="good"}', values: 1x6 0x3 1x50 }
    alert_rule_test:
      - alertname: LarkspurCannotReachLedger
        eval_time: 10m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations:
              summary: The ledger does not answer this member.
              runbook: runbook.md#a-member-cannot-reach-the-ledger
  - interval: 1m
    input_series:
      - { series: 'larkspur_unmirrored_batches{instance="bad"}', values: 9x60 }
      - { series: 'larkspur_unmirrored_batches{instance="good"}', values: 0x14 9x25 0x20 }
    alert_rule_test:
      - alertname: LarkspurMirrorBehind
        eval_time: 40m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations:
              summary: Some batches have been on only one of the member's two disks for half an hour.
              runbook: runbook.md#a-mirror
  - interval: 1m
    input_series:
      - { series: 'larkspur_ledger_missing_copies{instance="bad"}', values: 1x20 }
      - { series: 'larkspur_ledger_missing_copies{instance="good"}', values: 0x7 1x3 0x10 }
    alert_rule_test:
      - alertname: LarkspurLedgerMissingCopy
        eval_time: 10m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page }
            exp_annotations:
              summary: The ledger has been unable to restore a copy of one of its files for five minutes.
              runbook: runbook.md#a-damaged-disk
  - interval: 1m
    input_series:
      - { series: 'larkspur_ledger_damaged_batches{instance="bad"}', values: 1x60 }
      - { series: 'larkspur_ledger_damaged_batches{instance="good"}', values: 0x14 1x25 0x20 }
    alert_rule_test:
      - alertname: LarkspurLedgerLostBatches
        eval_time: 40m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page }
            exp_annotations:
              summary: The ledger has been unable to repair some batches for half an hour.
              runbook: runbook.md#a-damaged-disk
  - interval: 1m
    input_series:
      - { series: 'larkspur_watcher_members_answering{instance="bad"}', values: 20x60 }
      - { series: 'larkspur_watcher_members_answering{instance="good"}', values: 21x60 }
      - { series: 'larkspur_quorum{instance="member"}', values: 21x60 }
    alert_rule_test:
      - alertname: LarkspurWatcherHearsNoQuorum
        eval_time: 10m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations:
              summary: Fewer than a quorum answer the watcher, so it could miss a fork.
              runbook: runbook.md#the-committee-has-stopped
  - interval: 1m
    input_series:
      - { series: 'larkspur_watcher_checked_round{instance="bad"}', values: 7x60 }
      - { series: 'larkspur_watcher_checked_round{instance="good"}', values: 7x12 8x12 9x12 10x30 }
    alert_rule_test:
      - alertname: LarkspurRoundsNotAbsorbed
        eval_time: 40m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations:
              summary: The watcher has seen no round absorbed for half an hour.
              runbook: runbook.md#a-stalled-ledger
  - interval: 1m
    input_series:
      - { series: 'larkspur_follower_archive_lag_seconds{instance="bad"}', values: 0+60x30 }
      - { series: 'larkspur_follower_archive_lag_seconds{instance="good"}', values: 32x30 }
    alert_rule_test:
      - alertname: LarkspurArchiveBehind
        eval_time: 15m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page }
            exp_annotations:
              summary: The archive is more than five minutes behind its follower.
              runbook: runbook.md#an-archive
  - interval: 1m
    input_series:
      - { series: 'larkspur_follower_archive_failures_total{instance="bad"}', values: 0+2x30 }
      - { series: 'larkspur_follower_archive_failures_total{instance="good"}', values: 0x17 3x13 }
    alert_rule_test:
      - alertname: LarkspurArchiveFailing
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations:
              summary: The follower keeps failing to write its archive, or to read it back.
              runbook: runbook.md#an-archive
  - interval: 1m
    input_series:
      - { series: 'larkspur_follower_archive_repairs_total{instance="bad"}', values: 0x10 1x20 }
      - { series: 'larkspur_follower_archive_repairs_total{instance="good"}', values: 0x30 }
    alert_rule_test:
      - alertname: LarkspurArchiveLostObjects
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations:
              summary: The archive lost or damaged an object, which the follower has written again.
              runbook: runbook.md#an-archive
  - interval: 1m
    input_series:
      - { series: 'larkspur_follower_archive_lag_rounds{instance="bad"}', values: 1x60 }
      - { series: 'larkspur_follower_archive_lag_rounds{instance="good"}', values: 1x60 }
      - { series: 'larkspur_follower_archive_round{instance="bad"}', values: 7x60 }
      - { series: 'larkspur_follower_archive_round{instance="good"}', values: 0+1x60 }
    alert_rule_test:
      - alertname: LarkspurArchiveRoundsBehind
        eval_time: 30m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page }
            exp_annotations:
              summary: The archive lacks rounds that its batches have absorbed.
              runbook: runbook.md#an-archive
  - interval: 1m
    input_series:
      - { series: 'larkspur_follower_archive_unrepaired{instance="bad"}', values: 1x60 }
      - { series: 'larkspur_follower_archive_unrepaired{instance="good"}', values: 0x25 1x5 0x30 }
    alert_rule_test:
      - alertname: LarkspurArchiveUnrepaired
        eval_time: 30m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page }
            exp_annotations:
              summary: The archive lacks objects that the follower cannot get from anyone.
              runbook: runbook.md#an-archive
  - interval: 1m
    input_series:
      - { series: 'larkspur_follower_height{instance="bad"}', values: 0x60 }
      - { series: 'larkspur_follower_height{instance="good"}', values: 0+60x60 }
    alert_rule_test:
      - alertname: LarkspurFollowerStalled
        eval_time: 30m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations:
              summary: The follower's log has stopped growing.
              runbook: runbook.md#an-archive
  - interval: 1m
    input_series:
      - { series: 'larkspur_watcher_poster_balance_gwei{instance="bad"}', values: 400000000x30 }
      - { series: 'larkspur_watcher_poster_balance_gwei{instance="good"}', values: 600000000x30 }
    alert_rule_test:
      - alertname: LarkspurPosterBalanceLow
        eval_time: 15m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations:
              summary: The poster has less than half an ether, which is ten posts at its highest fee.
              runbook: runbook.md#posting-to-ethereum
  - interval: 1m
    input_series:
      - { series: 'larkspur_watcher_poster_failing{instance="bad"}', values: 1x30 }
      - { series: 'larkspur_watcher_poster_failing{instance="good"}', values: 1x5 0x25 }
    alert_rule_test:
      - alertname: LarkspurPosterFailing
        eval_time: 15m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page }
            exp_annotations:
              summary: The watcher cannot post to Ethereum.
              runbook: runbook.md#posting-to-ethereum
  - interval: 1m
    input_series:
      - { series: 'larkspur_watcher_log_timestamp_seconds{instance="bad"}', values: 4000x30 }
      - { series: 'larkspur_watcher_log_timestamp_seconds{instance="good"}', values: 4000x30 }
      - { series: 'larkspur_watcher_poster_settled_timestamp_seconds{instance="bad"}', values: 1000x30 }
      - { series: 'larkspur_watcher_poster_settled_timestamp_seconds{instance="good"}', values: 2000x30 }
    alert_rule_test:
      - alertname: LarkspurSettlementLags
        eval_time: 15m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page }
            exp_annotations:
              summary: What is final on Ethereum is more than 45 minutes behind the log.
              runbook: runbook.md#posting-to-ethereum
