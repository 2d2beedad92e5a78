# Prometheus rules for authorities that run with --metrics-listen. docs/recovery.md says what to do.
groups:
  - name: cohortnet-cohorts
    rules:
      - alert: CohortStalled
        expr: min by (cohort) (cohortnet_authority_cohort_stalled) == 1
        labels: { severity: critical }
        annotations: { summary: "Cohort {{ $labels.cohort }} gives no authority a complete result." }
      - alert: CohortCertificateOld
        expr: min by (cohort) (cohortnet_authority_cohort_certificate_age_seconds) > 10
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "Cohort {{ $labels.cohort }} has certified nothing for {{ $value }} s." }
      - alert: CohortOverCapacity
        expr: max by (cohort) (cohortnet_authority_cohort_load_ratio) > 1
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "Cohort {{ $labels.cohort }} has exceeded cohort_capacity for an epoch." }
      - alert: CohortLacksSpareVotes
        expr: min by (cohort) (cohortnet_authority_cohort_spare_votes / cohortnet_authority_cohort_seats) < 0.2
        labels: { severity: warning }
        annotations: { summary: "A fifth of the seats of cohort {{ $labels.cohort }} could stall it." }
