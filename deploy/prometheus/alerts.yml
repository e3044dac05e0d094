# Alerts for Cairn. Scrape each cluster's --http-listen addresses as a job of its
# own whose name starts with "cairn". docs/operate/alerts.md says what to do at each.
groups:
  - name: cairn
    rules:
      - alert: CairnWritesStopped
        expr: max by (job) (cairn_accepting_writes) == 0 or max by (job) (up{job=~"cairn.*"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.job }} takes no writes"

      - alert: CairnTrouble
        # Followers repeat their leader's trouble.
        expr: cairn_trouble{kind!="at_leader"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has trouble ({{ $labels.kind }}); its log names the cause"

      - alert: CairnBacklogHigh
        expr: max by (job) (cairn_backlog_bytes / cairn_backlog_limit_bytes) > 0.25 unless max by (job) (cairn_backlog_disk_bytes) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.job }} writes faster than it flushes; its backlog is at {{ $value | humanizePercentage }} of the limit"

      # Only a majority of the voters needs room. While all answer and their number is odd, that ends with the
      # median. Otherwise this counts on each of them. The leader also needs its own room, and the outage lease.
      - record: job_instance:voter_outage_left_seconds:now
        expr: cairn_outage_left_seconds and on (job, instance) cairn_role{role=~"leader|voter"} == 1
      - record: job:outage_left_seconds:min
        expr: >-
          min by (job) (
            cairn_outage_left_seconds and on (job, instance) cairn_role{role="leader"} == 1
            or (
              quantile by (job) (0.5, job_instance:voter_outage_left_seconds:now)
              and (count by (job) (job_instance:voter_outage_left_seconds:now) == max by (job) (cairn_voters)) % 2 == 1
              or min by (job) (job_instance:voter_outage_left_seconds:now)
            )
          )

      - alert: CairnBacklogOnDisk
        expr: max by (job) (cairn_backlog_disk_bytes) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.job }} keeps {{ $value | humanize }}B of writes on its disks for the bucket"

      - alert: CairnOutageRoomLow
        expr: job:outage_left_seconds:min < 3600 and max by (job) (cairn_trouble{kind="lease"}) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.job }} stops taking writes in {{ $value | humanizeDuration }} unless the bucket comes back"

      - alert: CairnQuotaNear
        expr: max by (job) (cairn_quota_used_ratio) >= 0.8
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} has used {{ $value | humanizePercentage }} of its quota"

      - alert: CairnQuotaReached
        expr: max by (job) (cairn_quota_used_ratio and on (job, instance) cairn_role{role="leader"} == 1) >= 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.job }} refuses writes that add data"

      - alert: CairnMemoryHigh
        # The collector aims at nine tenths.
        expr: process_resident_memory_bytes / cairn_memory_limit_bytes > 0.93
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its memory"

      - alert: CairnDamage
        # A local log is found damaged at start, before the counter is first scraped.
        expr: >-
          increase(cairn_damage_total{where="bucket"}[1h]) > 0
          or cairn_damage_total > 0 and on (job, instance) time() - process_start_time_seconds < 3600
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} found damage ({{ $labels.where }})"

      - alert: CairnVotersMissing
        # A cluster of one has no voters by design.
        expr: max by (job) ((cairn_replicas > 1) - cairn_voters and on (job, instance) cairn_role{role="leader"} == 1) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} lacks {{ $value }} of its voters"

      - alert: CairnQuorumInOneZone
        expr: max by (job) (cairn_quorum_in_one_zone) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} may not survive the loss of a zone"

      - alert: CairnNodeNotReady
        expr: cairn_ready == 0 or up{job=~"cairn.*"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready"

      - alert: CairnHeadLost
        expr: cairn_head_lost == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has stopped, because the bucket's head is missing, damaged or rolled back"

      - alert: CairnDiskFailed
        expr: cairn_disk_failed == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write its local log"

      - alert: CairnFrequentTakeovers
        # A node that starts may report an older count, which increase() would take for a reset.
        expr: max by (job) (cairn_takeovers_total) - max by (job) (cairn_takeovers_total offset 15m) > 5
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} changed leader {{ $value }} times in 15 minutes"

      - alert: CairnBucketFailing
        expr: >-
          sum by (job, instance) (rate(cairn_bucket_errors_total[5m]))
          / sum by (job, instance) (rate(cairn_bucket_request_duration_seconds_count[5m])) > 0.1
        for: 6m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of {{ $labels.instance }}'s requests to the bucket fail"

      - alert: CairnReadOnlyNodeStale
        expr: time() - cairn_head_timestamp_seconds > 120 and on (job, instance) cairn_role{role="read-only"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} serves a head that is {{ $value | humanizeDuration }} old"

      - alert: CairnSlowWrites
        expr: >-
          histogram_quantile(0.99, sum by (job, le) (rate(cairn_write_duration_seconds_bucket[5m]))) > 0.125
          and on (job) cairn_voters > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "one write in a hundred to {{ $labels.job }} takes over {{ $value | humanizeDuration }}"

      - alert: CairnWatchersLagging
        expr: cairn_watchers_lagging / cairn_watchers > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the watchers on {{ $labels.instance }} are behind"

      - alert: CairnOverloaded
        expr: rate(cairn_queue_dropped_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses writes that it has no time for"

      - alert: CairnClientsRefused
        expr: increase(cairn_limit_refusals_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses clients at --{{ $labels.flag }}"
