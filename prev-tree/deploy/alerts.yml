# Prometheus rules for one pool, whose gateways, metas and menders are scraped as the job "ppool".
# docs/operations.md says what to do at each. crates/ppool/tests/pool/alerts.rs tries them on real outages.
groups:
  - name: ppool
    rules:
      # Every meta and mender looks at the boxes for itself. `min` and `max` keep one that is cut off from paging.
      # One that has never seen a box serve knows of no partitions, hence the second condition.
      - record: ppool:outage
        expr: min(ppool_partitions_down) > 0 or max(ppool_box_up) == 0

      - alert: PartitionsDown
        expr: ppool:outage
        for: 15s
        labels: {severity: page}
        annotations: {summary: "Keys are refused. Start the boxes that `ppool status` names, each on its own disk"}

      - alert: PartitionsAtRisk
        expr: min(ppool_partitions_at_risk + ppool_partitions_down) > 0 unless on () ppool:outage
        for: 10m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} partitions are one box away from refusing"}

      # Of a box that is short of room, FreeListLow says more.
      - alert: CopiesBehind
        expr: min(ppool_buckets_behind) > 0 unless on () min(max by (box) (ppool_box_writable_ratio)) < 0.05
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Some keys have had only two copies for long, though all their boxes serve"}

      - alert: BoxDown
        expr: max by (box) (ppool_box_up) == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.box }} does not serve; `ppool status` says why"}

      - alert: WitnessDown
        expr: max by (box) (ppool_witness_up) == 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "The witness {{ $labels.box }} does not answer or has no notes, so the loss of one box may stop its keys"}

      # Of a witness that is down, WitnessDown says more.
      - alert: PartitionsFragile
        expr: min(ppool_partitions_fragile) > 0 unless on () min(max by (box) (ppool_witness_up)) == 0
        for: 10m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} partitions lack the witnesses to outlast a box or a rack; see `ppool status`"}

      - alert: MenderDown
        expr: absent(ppool_mender_leading)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No mender runs. Start one: without it, a box that restarts is not let back in"}

      # A mender cannot lead while most boxes are out, and then it is the boxes that need attention.
      - alert: NoMenderLeads
        expr: max(ppool_mender_leading) == 0 unless on () ppool:outage
        for: 1m
        labels: {severity: page}
        annotations: {summary: "A mender runs but cannot lead; read its log, and stop no box meanwhile"}

      # A meta reports on the boxes that it sweeps, so it is silent also when no box serves.
      - alert: MetaDown
        expr: absent(ppool_free_list_bytes) unless on () max(ppool_box_up) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Puts stop when the free list is empty: without meta, space is collected only for gets and deletes"}

      # Not ppool_free_list_bytes, which counts the reserve that puts cannot use, and is gone when meta is.
      - alert: FreeListLow
        expr: max by (box) (ppool_box_writable_ratio) < 0.05
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Less than 5% of {{ $labels.box }} is ready for writes"}

      - alert: PoolFillingUp
        expr: min(ppool_until_full_seconds) < 2 * 86400 or max(ppool_live_bytes / ppool_capacity_bytes) > 0.8
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "A box is over 80% full, or will be full within two days"}

      # A rate needs two scrapes, which are a minute apart by default. The wait outlasts the window, so one burst does not page.
      - alert: CallsFailing
        expr: sum by (word) (rate(ppool_gateway_errors_total{word=~"UNAVAILABLE|OOM|UNKNOWN|CORRUPT"}[3m])) > 0
        for: 4m
        labels: {severity: page}
        annotations: {summary: "Clients are getting {{ $labels.word }}"}

      - alert: CallsSlow
        expr: >
          histogram_quantile(0.99,
            sum by (kind, le) (rate(ppool_gateway_command_seconds_bucket{kind=~"read|write"}[3m]))) > 0.002
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The slowest 1% of {{ $labels.kind }}s take more than 2 ms"}

      - alert: DamageFound
        expr: sum(increase(ppool_repairs_total[1h])) > 0 or sum(increase(ppool_unrepaired_damage_total[1h])) > 0 or sum(increase(ppool_server_damage_found_total[1h])) > 0
        labels: {severity: ticket}
        annotations: {summary: "A box returned bytes that fail their checksum"}

      - alert: ClockDisagrees
        expr: ppool_clock_disagrees > 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "The clock of {{ $labels.instance }} disagrees with the pool's other nodes; check NTP"}

      - alert: NodeDown
        expr: up{job="ppool"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} does not answer"}
