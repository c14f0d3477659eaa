# Alerts for Prometheus. List this file under rule_files, and scrape every server's --metrics in a job named placewell.
groups:
  - name: placewell
    rules:
      - alert: PlacewellRequestsFail
        expr: sum(rate(placewell_requests_total{outcome=~"refused|failed|unknown"}[1m])) / sum(rate(placewell_requests_total[1m])) > 0.001
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Over 0.1% of requests are not done. Run `placewell why`."}
      - alert: PlacewellServerErrors
        expr: sum(rate(placewell_responses_total{class="5xx"}[1m])) / sum(rate(placewell_responses_total[1m])) > 0.01
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Over 1% of responses have a 5xx status."}
      - alert: PlacewellNoManagerLeads
        expr: absent(placewell_serving_version)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No manager leads, so machines stop serving as their leases end."}
      - alert: PlacewellNoMachineServes
        expr: placewell_machines{state="up"} == 0 and on() placewell_serving_version > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No machine is up, so requests fail and nothing counts them. Run `placewell status`."}
      - alert: PlacewellStoreProblem
        expr: placewell_store_problem == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "A shard is lost or silent, or the program cannot read its records. Run `placewell status`."}
      - alert: PlacewellBadReleaseServes
        expr: placewell_fleet_conditions{kind="bad_release_serves"} > 0
        labels: {severity: page}
        annotations: {summary: "A bad release could not be rolled back, and still serves. Run `placewell status`."}
      - alert: PlacewellPlacementStuck
        expr: placewell_placement_stuck == 1
        for: 5m
        labels: {severity: page}
        annotations: {summary: "The machines cannot meet the program's constraints. Run `placewell status`."}
      - alert: PlacewellTasksLate
        expr: placewell_task_late_seconds > 60
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Tasks of the kind {{ $labels.task }} are overdue. Run `placewell status`."}
      - alert: PlacewellBackupOld
        expr: placewell_backup_age_seconds > 60 and placewell_backup_problem == 1 or placewell_backup_age_seconds > 6 * 3600
        for: 5m
        labels: {severity: page}
        annotations: {summary: "The continuous backup lacks the store's latest writes. Run `placewell status`."}
      - alert: PlacewellBackupFailing
        expr: placewell_backup_problem == 1
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The continuous backup has a problem, such as bases or pruning that fail. Run `placewell status`."}
      - alert: PlacewellBackupLost
        expr: placewell_backup_lost == 1
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "The continuous backup has lost files, and with them earlier instants. Run `placewell status`."}
      - alert: PlacewellBackupOff
        expr: max(present_over_time(placewell_backup_problem[1d])) unless on() placewell_backup_problem
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The continuous backup ran within the last day, and is now off. Unless that is meant, run `placewell backup start`."}
      - alert: PlacewellMemberDead
        expr: placewell_replica_member_healthy == 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The replica {{ $labels.member }} is not healthy, and no spare has taken its seat."}
      - alert: PlacewellCannotLoseAZone
        expr: placewell_survives_zone_loss == 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The fleet would not survive a zone's loss at this load. `placewell status` says what it needs."}
      - alert: PlacewellServerDown
        expr: up{job="placewell"} == 0 or placewell_replica_healthy == 0 or placewell_manager_connected == 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is down, unhealthy or cut off."}
      - alert: PlacewellStandingCondition
        expr: placewell_fleet_conditions > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "`placewell status` has a notice of the kind {{ $labels.kind }}."}
      - alert: PlacewellCertificateExpires
        expr: placewell_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has failed to renew its certificate, which ends within 14 days."}
