# The thresholds suit rounds of up to 12 minutes. Each `runbook` is a place in docs/operate.
groups:
  - name: larkspur-member
    rules:
      - alert: LarkspurDown
        expr: up{job=~"larkspur-.*"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: Prometheus cannot scrape this process.
          runbook: runbook.md#a-member-is-not-ready
      - alert: LarkspurNotReady
        expr: larkspur_ready == 0 unless larkspur_standby == 1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: The member refuses transactions, or does not vote.
          runbook: runbook.md#a-member-is-not-ready
      - alert: LarkspurQuorumLost
        expr: larkspur_quorum_lost == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: A quorum of members have lost or old disks. Waiting will not help.
          runbook: runbook.md#a-quorum-is-lost
      - alert: LarkspurNoCertificates
        expr: changes(larkspur_certified_height[1m30s]) == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: No batch has been certified, not even an empty one.
          runbook: runbook.md#the-committee-has-stopped
      - alert: LarkspurNoMemberToSpare
        expr: larkspur_connected_members + 1 <= larkspur_quorum unless larkspur_standby == 1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: As this member sees it, one more failure stops the committee.
          runbook: runbook.md#the-committee-has-stopped
      - alert: LarkspurHighLatency
        expr: histogram_quantile(0.99, rate(larkspur_confirmation_latency_seconds_bucket[5m])) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: More than 1% of confirmations take over a second.
          runbook: runbook.md#high-latency-and-overload
      - alert: LarkspurHighMedianLatency
        expr: histogram_quantile(0.5, rate(larkspur_confirmation_latency_seconds_bucket[5m])) > 0.3
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Most confirmations take over 300 ms.
          runbook: runbook.md#high-latency-and-overload
      - alert: LarkspurSlowPeer
        expr: avg_over_time(larkspur_peer_slow[5m]) > 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: This peer is much farther away, or much shorter of CPU, than most.
          runbook: runbook.md#a-slow-member
      - alert: LarkspurSlowLeader
        # A member leads once in a rotation, which takes 17 minutes with 100 members.
        expr: increase(larkspur_peer_slow_terms_total[1h]) > 2.5
        labels: { severity: warning }
        annotations:
          summary: This peer has led so slowly that it was asked to hand over, three times in an hour.
          runbook: runbook.md#a-slow-member
      - alert: LarkspurOverloaded
        expr: sum without (code) (rate(larkspur_refusals_total{code=~"overloaded|segment_full"}[5m])) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Transactions are being refused for lack of capacity.
          runbook: runbook.md#high-latency-and-overload
      - alert: LarkspurSlowDisk
        expr: histogram_quantile(0.99, rate(larkspur_sync_seconds_bucket[5m])) > 0.128
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: More than 1% of syncs take over 128 ms.
          runbook: runbook.md#high-latency-and-overload
      - alert: LarkspurDiskDamage
        expr: larkspur_disk_damage_total > 0
        labels: { severity: warning }
        annotations:
          summary: The member has found damage on its disk since it started.
          runbook: runbook.md#a-damaged-disk
      - alert: LarkspurMirrorBehind
        expr: larkspur_unmirrored_batches > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: Some batches have been on only one of the member's two disks for half an hour.
          runbook: runbook.md#a-mirror
      - alert: LarkspurDiskFilling
        expr: predict_linear(larkspur_free_disk_bytes[15m], 3600) < 2^30
        for: 5m
        labels: { severity: page }
        annotations:
          summary: At this rate, less than 1 GiB is free within an hour.
          runbook: runbook.md#sizing-and-retention
      - alert: LarkspurWrongClock
        expr: abs(larkspur_clock_timestamp_seconds - timestamp(larkspur_clock_timestamp_seconds)) > 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: The member's clock and Prometheus's differ by over a second.
          runbook: runbook.md#a-wrong-clock
      - alert: LarkspurNotSettling
        expr: changes(larkspur_settled_height[15m]) == 0
        # Longer than a round, since a series that has just begun has no changes either.
        for: 20m
        labels: { severity: page }
        annotations:
          summary: Nothing has settled for half an hour, so nothing is pruned.
          runbook: runbook.md#a-stalled-ledger
      - alert: LarkspurWaitsForArchives
        expr: larkspur_waits_for_archives == 1 or larkspur_ledger_waits_for_archives == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: This node cannot prune, as too few archives have a batch.
          runbook: runbook.md#an-archive
      - alert: LarkspurWaitsForHistory
        expr: larkspur_waits_for_history == 1 or larkspur_follower_waits_for_history == 1 or larkspur_watcher_waits_for_history == 1 or (larkspur_ledger_catching_up == 1 and changes(larkspur_ledger_posted_height[2m]) == 0)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: This node waits for history that nobody gives it.
          runbook: runbook.md#an-archive
      - alert: LarkspurCannotReachLedger
        expr: larkspur_reaches_ledger == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The ledger does not answer this member.
          runbook: runbook.md#a-member-cannot-reach-the-ledger
      - alert: LarkspurPeerViolation
        expr: increase(larkspur_peer_violations_total[15m]) > 0
        labels: { severity: warning }
        annotations:
          summary: A peer sent a message that no honest member sends.
          runbook: runbook.md#a-peer-violated-the-protocol
      - alert: LarkspurPeerFloods
        expr: increase(larkspur_peer_throttles_total[15m]) > 0
        labels: { severity: warning }
        annotations:
          summary: A peer exceeded its rate limit.
          runbook: runbook.md#a-peer-floods
      - alert: LarkspurKeyRunsTwice
        expr: increase(larkspur_twin_links_total[15m]) > 0
        labels: { severity: page }
        annotations:
          summary: A peer's key runs in two processes at once.
          runbook: runbook.md#a-key-runs-twice
  - name: larkspur-ledger
    rules:
      - alert: LarkspurLedgerStalled
        expr: time() - larkspur_ledger_round_closed_timestamp_seconds > 1500 and larkspur_ledger_round > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: No round has closed for 25 minutes.
          runbook: runbook.md#a-stalled-ledger
      - alert: LarkspurLedgerGetsNoPosts
        expr: changes(larkspur_ledger_posted_height[10m]) == 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: No batch has reached the ledger.
          runbook: runbook.md#a-stalled-ledger
      - alert: LarkspurLedgerLostBatches
        expr: larkspur_ledger_damaged_batches > 0
        for: 30m
        labels: { severity: page }
        annotations:
          summary: The ledger has been unable to repair some batches for half an hour.
          runbook: runbook.md#a-damaged-disk
      - alert: LarkspurLedgerMissingCopy
        expr: larkspur_ledger_missing_copies > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: The ledger has been unable to restore a copy of one of its files for five minutes.
          runbook: runbook.md#a-damaged-disk
      - alert: LarkspurLedgerDiskFilling
        expr: predict_linear(larkspur_ledger_free_disk_bytes[1h], 86400) < 2^30
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: At this rate, the ledger runs out of disk within a day.
          runbook: runbook.md#sizing-and-retention
  - name: larkspur-watcher
    rules:
      - alert: LarkspurPromiseBroken
        expr: larkspur_watcher_alarms > 0
        labels: { severity: page }
        annotations:
          summary: The watcher has proof of a broken promise. Stop accepting pre-confirmations.
          runbook: runbook.md#evidence-appears
      - alert: LarkspurWatcherBlind
        expr: time() - larkspur_watcher_log_timestamp_seconds > 60
        for: 2m
        labels: { severity: page }
        annotations:
          summary: The watcher sees no new batches, so it could miss a fork.
          runbook: runbook.md#the-committee-has-stopped
      - alert: LarkspurWatcherHearsNoQuorum
        expr: larkspur_watcher_members_answering < scalar(max(larkspur_quorum))
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Fewer than a quorum answer the watcher, so it could miss a fork.
          runbook: runbook.md#the-committee-has-stopped
      - alert: LarkspurRoundsNotAbsorbed
        expr: changes(larkspur_watcher_checked_round[30m]) == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The watcher has seen no round absorbed for half an hour.
          runbook: runbook.md#a-stalled-ledger
      - alert: LarkspurCertificateNotServed
        expr: larkspur_watcher_held_preconfirmations > 0
        for: 10m
        labels: { severity: page }
        annotations:
          summary: A client holds a certificate that no member serves.
          runbook: runbook.md#evidence-appears
  - name: larkspur-archive
    rules:
      - alert: LarkspurArchiveBehind
        expr: larkspur_follower_archive_lag_seconds > 300 or larkspur_watcher_archive_lag_seconds > 300
        for: 5m
        labels: { severity: page }
        annotations:
          summary: The archive is more than five minutes behind its follower.
          runbook: runbook.md#an-archive
      - alert: LarkspurArchiveFailing
        expr: increase(larkspur_follower_archive_failures_total[5m]) > 0 or increase(larkspur_watcher_archive_failures_total[5m]) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The follower keeps failing to write its archive, or to read it back.
          runbook: runbook.md#an-archive
      - alert: LarkspurArchiveLostObjects
        expr: increase(larkspur_follower_archive_repairs_total[1h]) > 0 or increase(larkspur_watcher_archive_repairs_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: The archive lost or damaged an object, which the follower has written again.
          runbook: runbook.md#an-archive
      - alert: LarkspurArchiveRoundsBehind
        expr: larkspur_follower_archive_lag_rounds > 0 and changes(larkspur_follower_archive_round[5m]) == 0 or larkspur_watcher_archive_lag_rounds > 0 and changes(larkspur_watcher_archive_round[5m]) == 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: The archive lacks rounds that its batches have absorbed.
          runbook: runbook.md#an-archive
      - alert: LarkspurArchiveUnrepaired
        expr: larkspur_follower_archive_unrepaired > 0 or larkspur_watcher_archive_unrepaired > 0
        for: 15m
        labels: { severity: page }
        annotations:
          summary: The archive lacks objects that the follower cannot get from anyone.
          runbook: runbook.md#an-archive
      - alert: LarkspurFollowerStalled
        expr: changes(larkspur_follower_height[20m]) == 0
        for: 20m
        labels: { severity: warning }
        annotations:
          summary: The follower's log has stopped growing.
          runbook: runbook.md#an-archive
  - name: larkspur-ethereum
    rules:
      - alert: LarkspurPosterBalanceLow
        expr: larkspur_watcher_poster_balance_gwei < 500000000
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The poster has less than half an ether, which is ten posts at its highest fee.
          runbook: runbook.md#posting-to-ethereum
      - alert: LarkspurPosterFailing
        expr: larkspur_watcher_poster_failing == 1
        for: 10m
        labels: { severity: page }
        annotations:
          summary: The watcher cannot post to Ethereum.
          runbook: runbook.md#posting-to-ethereum
      - alert: LarkspurSettlementLags
        expr: larkspur_watcher_log_timestamp_seconds - larkspur_watcher_poster_settled_timestamp_seconds > 2700 and larkspur_watcher_poster_settled_timestamp_seconds > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: What is final on Ethereum is more than 45 minutes behind the log.
          runbook: runbook.md#posting-to-ethereum
