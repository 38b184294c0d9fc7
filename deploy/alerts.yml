# Prometheus rules for one pool, whose gateways, metas and menders are scraped as the job "ppool".
# docs/operations.md says what to do at each.
groups:
  - name: ppool
    rules:
      - alert: PartitionsDown
        expr: max(ppool_partitions_down and ppool_mender_leading == 1) > 0
        for: 15s
        labels: {severity: page}
        annotations: {summary: "{{ $value }} partitions have no majority, and their keys are refused"}

      - alert: PartitionsAtRisk
        expr: max(ppool_partitions_at_risk and ppool_mender_leading == 1) > 0
        for: 10m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} partitions are one box away from refusing"}

      - alert: NoMenderLeads
        expr: absent(ppool_mender_leading == 1)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "A box that restarts now will not be let back in"}

      - alert: MetaDown
        expr: absent(ppool_shelf_bytes)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Nothing is collected, and writes stop when the shelf is empty"}

      - alert: ShelfLow
        expr: max by (box) (ppool_shelf_bytes / ppool_capacity_bytes) < 0.05
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Less than 5% of {{ $labels.box }} is ready for writes"}

      - alert: PoolFillingUp
        expr: min(ppool_until_full_seconds) < 2 * 86400 or max(ppool_live_bytes / ppool_capacity_bytes) > 0.8
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "A box is over 80% full, or will be full within two days"}

      - alert: CallsFailing
        expr: sum by (word) (rate(ppool_gateway_errors_total{word=~"UNAVAILABLE|OOM|UNKNOWN|CORRUPT"}[1m])) > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Clients are getting {{ $labels.word }}"}

      - alert: CallsSlow
        expr: >
          histogram_quantile(0.99,
            sum by (kind, le) (rate(ppool_gateway_command_seconds_bucket{kind=~"read|write"}[1m]))) > 0.002
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The slowest 1% of {{ $labels.kind }}s take more than 2 ms"}

      - alert: DamageFound
        expr: sum(increase(ppool_repairs_total[1h])) > 0 or sum(increase(ppool_server_damage_found_total[1h])) > 0
        labels: {severity: ticket}
        annotations: {summary: "A box returned bytes that fail their checksum"}

      - alert: NodeDown
        expr: up{job="ppool"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} does not answer"}
