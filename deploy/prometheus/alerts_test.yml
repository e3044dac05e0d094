# promtool test rules deploy/prometheus/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: one node without a leader is not an outage, but all of them are
    interval: 1m
    input_series:
      - {series: 'cairn_accepting_writes{job="cairn", instance="a"}', values: 0x10}
      - {series: 'cairn_accepting_writes{job="cairn", instance="b"}', values: 1x4 0x5}
    alert_rule_test:
      - {eval_time: 4m, alertname: CairnWritesStopped}
      - eval_time: 7m
        alertname: CairnWritesStopped
        exp_alerts:
          - {exp_labels: {job: cairn, severity: critical}, exp_annotations: {summary: cairn takes no writes}}

  - name: the leader's count of voters decides, and a cluster of one needs none
    interval: 1m
    input_series:
      - {series: 'cairn_role{job="cairn", instance="a", role="leader"}', values: 1x10}
      - {series: 'cairn_replicas{job="cairn", instance="a"}', values: 3x10}
      - {series: 'cairn_voters{job="cairn", instance="a"}', values: 2x10}
      - {series: 'cairn_replicas{job="cairn", instance="b"}', values: 3x10}
      - {series: 'cairn_voters{job="cairn", instance="b"}', values: 0x10}
      - {series: 'cairn_role{job="cairn-solo", instance="c", role="leader"}', values: 1x10}
      - {series: 'cairn_replicas{job="cairn-solo", instance="c"}', values: 1x10}
      - {series: 'cairn_voters{job="cairn-solo", instance="c"}', values: 0x10}
    alert_rule_test:
      - eval_time: 8m
        alertname: CairnVotersMissing
        exp_alerts:
          - {exp_labels: {job: cairn, severity: warning}, exp_annotations: {summary: cairn lacks 1 of its voters}}

  - name: damage that was found before the first scrape alerts, for an hour
    interval: 1m
    input_series:
      - {series: 'cairn_damage_total{job="cairn", instance="a", where="local_log"}', values: 1x90}
      - {series: 'process_start_time_seconds{job="cairn", instance="a"}', values: 0x90}
    alert_rule_test:
      - eval_time: 2m
        alertname: CairnDamage
        exp_alerts:
          - exp_labels: {job: cairn, instance: a, where: local_log, severity: critical}
            exp_annotations: {summary: a found damage (local_log)}
      - {eval_time: 70m, alertname: CairnDamage}

  - name: a quorum in one zone alerts after five minutes, whichever node leads
    interval: 1m
    input_series:
      - {series: 'cairn_quorum_in_one_zone{job="cairn", instance="a"}', values: 1x2 0x9}
      - {series: 'cairn_quorum_in_one_zone{job="cairn", instance="b"}', values: 0x2 1x4 0x4}
    alert_rule_test:
      - {eval_time: 4m, alertname: CairnQuorumInOneZone}
      - eval_time: 6m
        alertname: CairnQuorumInOneZone
        exp_alerts:
          - {exp_labels: {job: cairn, severity: warning}, exp_annotations: {summary: cairn may not survive the loss of a zone}}
      - {eval_time: 10m, alertname: CairnQuorumInOneZone}

  - name: the quota warns before writes are refused, and only the leader's refuses them
    interval: 1m
    input_series:
      - {series: 'cairn_role{job="cairn", instance="a", role="leader"}', values: 1x12}
      - {series: 'cairn_quota_used_ratio{job="cairn", instance="a"}', values: 0.5x2 0.85x5 1x3}
      - {series: 'cairn_quota_used_ratio{job="cairn", instance="b"}', values: 0.5x2 0.85x2 1x6}
    alert_rule_test:
      - {eval_time: 2m, alertname: CairnQuotaNear}
      - eval_time: 5m
        alertname: CairnQuotaNear
        exp_alerts:
          - {exp_labels: {job: cairn, severity: warning}, exp_annotations: {summary: cairn has used 85% of its quota}}
      - {eval_time: 7m, alertname: CairnQuotaReached}
      - eval_time: 10m
        alertname: CairnQuotaReached
        exp_alerts:
          - {exp_labels: {job: cairn, severity: critical}, exp_annotations: {summary: cairn refuses writes that add data}}

  - name: an outage alerts as it begins, and again in its last hour
    interval: 1m
    input_series:
      - {series: 'cairn_backlog_disk_bytes{job="cairn", instance="a"}', values: 0x2 1000x10}
      - {series: 'cairn_trouble{job="cairn", instance="a", kind="lease"}', values: 0x2 1x10}
      - {series: 'cairn_outage_left_seconds{job="cairn", instance="a"}', values: 7200x13}
      - {series: 'cairn_outage_left_seconds{job="cairn", instance="b"}', values: 21600x6 600x6}
      # A light node and one voter of three have no room from the start, which stops no write.
      - {series: 'cairn_outage_left_seconds{job="cairn", instance="c"}', values: 0x13}
      - {series: 'cairn_outage_left_seconds{job="cairn", instance="d"}', values: 0x13}
      - {series: 'cairn_voters{job="cairn", instance="a"}', values: 3x13}
      - {series: 'cairn_role{job="cairn", instance="a", role="leader"}', values: 1x13}
      - {series: 'cairn_role{job="cairn", instance="b", role="voter"}', values: 1x13}
      - {series: 'cairn_role{job="cairn", instance="c", role="voter"}', values: 1x13}
      - {series: 'cairn_role{job="cairn", instance="d", role="voter"}', values: 0x13}
      - {series: 'cairn_role{job="cairn", instance="d", role="light"}', values: 1x13}
    alert_rule_test:
      - {eval_time: 2m, alertname: CairnBacklogOnDisk}
      - {eval_time: 5m, alertname: CairnOutageRoomLow}
      - eval_time: 5m
        alertname: CairnBacklogOnDisk
        exp_alerts:
          - {exp_labels: {job: cairn, severity: critical}, exp_annotations: {summary: "cairn keeps 1kB of writes on its disks for the bucket"}}
      - eval_time: 10m
        alertname: CairnOutageRoomLow
        exp_alerts:
          - {exp_labels: {job: cairn, severity: critical}, exp_annotations: {summary: cairn stops taking writes in 10m 0s unless the bucket comes back}}

  - name: in an outage the leader's own limit counts, and so does each voter's once another is down
    interval: 1m
    input_series:
      - {series: 'cairn_trouble{job="cairn", instance="a", kind="lease"}', values: 1x20}
      - {series: 'cairn_voters{job="cairn", instance="a"}', values: 3x20}
      - {series: 'cairn_role{job="cairn", instance="a", role="leader"}', values: 1x20}
      - {series: 'cairn_role{job="cairn", instance="b", role="voter"}', values: 1x20}
      - {series: 'cairn_role{job="cairn", instance="c", role="voter"}', values: 1x4 stale}
      - {series: 'cairn_outage_left_seconds{job="cairn", instance="a"}', values: 1200x4 21600x15}
      - {series: 'cairn_outage_left_seconds{job="cairn", instance="b"}', values: 21600x4 600x15}
      - {series: 'cairn_outage_left_seconds{job="cairn", instance="c"}', values: 21600x4 stale}
    alert_rule_test:
      - eval_time: 3m
        alertname: CairnOutageRoomLow
        exp_alerts:
          - {exp_labels: {job: cairn, severity: critical}, exp_annotations: {summary: cairn stops taking writes in 20m 0s unless the bucket comes back}}
      - eval_time: 10m
        alertname: CairnOutageRoomLow
        exp_alerts:
          - {exp_labels: {job: cairn, severity: critical}, exp_annotations: {summary: cairn stops taking writes in 10m 0s unless the bucket comes back}}
