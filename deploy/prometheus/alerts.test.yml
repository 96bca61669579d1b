# promtool test rules alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: a failover is no alarm, and a cell without an active controller is
    interval: 1m
    input_series:
      - { series: 'weir_controller_active{job="weir", instance="c0"}', values: "1 1 stale" }
      - { series: 'weir_controller_active{job="weir", instance="c1"}', values: "0 0 0 1 1 0 0" }
    alert_rule_test:
      - { eval_time: 3m, alertname: WeirNoActiveController }
      - eval_time: 6m
        alertname: WeirNoActiveController
        exp_alerts:
          - exp_labels: { severity: page, job: weir }
            exp_annotations: { summary: No controller is active. Nothing connects or is repaired until one is. }

  - name: gateways need no cell, and only the cell whose controllers are gone is named
    interval: 1m
    input_series:
      - { series: 'up{job="weir", instance="g0"}', values: "1x9" }
      - { series: 'up{job="weir", cell="0", instance="c0"}', values: "1x9" }
      - { series: 'weir_controller_active{job="weir", cell="0", instance="c0"}', values: "1x9" }
      - { series: 'up{job="weir", cell="1", instance="n1"}', values: "1x9" }
      - { series: 'weir_controller_active{job="weir", cell="1", instance="c1"}', values: "1x3 stale" }
    alert_rule_test:
      - { eval_time: 3m, alertname: WeirNoActiveController }
      - eval_time: 6m
        alertname: WeirNoActiveController
        exp_alerts:
          - exp_labels: { severity: page, job: weir, cell: "1" }
            exp_annotations: { summary: No controller is active. Nothing connects or is repaired until one is. }

  - name: a restart is no alarm, and a process that stays unready is
    interval: 1m
    input_series:
      - { series: 'up{job="weir", instance="n0"}', values: "1 0 0 1x10" }
      - { series: 'weir_ready{job="weir", instance="n1"}', values: "1 0x10" }
    alert_rule_test:
      - { eval_time: 2m, alertname: WeirProcessNotReady }
      - eval_time: 7m
        alertname: WeirProcessNotReady
        exp_alerts:
          - exp_labels: { severity: ticket, job: weir, instance: n1 }
            exp_annotations: { summary: "n1 is down or not ready. If it answers, /ready says why." }

  - name: a lost node is named, and its repair is an alarm only once it stands still
    interval: 1m
    input_series:
      - { series: 'weir_cell_node_state{instance="c0", node="n3", state="lost"}', values: "0 1x70" }
      - { series: 'weir_cell_degraded_bytes{instance="c0"}', values: "0 1000x70" }
      - { series: 'weir_cell_pieces_rebuilt_total{instance="c0"}', values: "0+5x30 150x40" }
    alert_rule_test:
      - eval_time: 1m
        alertname: WeirNodeLost
        exp_alerts:
          - exp_labels: { severity: ticket, node: n3 }
            exp_annotations: { summary: "Node n3 is lost. Bring it back, replace it or forget it." }
      - { eval_time: 35m, alertname: WeirRepairStalled }
      - eval_time: 65m
        alertname: WeirRepairStalled
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: Data lacks its redundancy, and nothing is being rebuilt. `weir status` says why.

  - name: lost blocks are an alarm, although nothing is degraded
    interval: 1m
    input_series:
      - { series: 'weir_cell_blocks_lost{instance="c0"}', values: "0 1x3" }
      - { series: 'weir_cell_degraded_bytes{instance="c0"}', values: "0x4" }
    alert_rule_test:
      - { eval_time: 0m, alertname: WeirBlocksLost }
      - eval_time: 1m
        alertname: WeirBlocksLost
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: Blocks are lost, or may be. `weir status` says which, and what could bring them back.

  - name: repair is meant to stand still during maintenance
    interval: 1m
    input_series:
      - { series: 'weir_cell_node_in_maintenance{instance="c0", node="n3"}', values: "1x40" }
      - { series: 'weir_cell_degraded_bytes{instance="c0"}', values: "1000x40" }
      - { series: 'weir_cell_pieces_rebuilt_total{instance="c0"}', values: "0x40" }
    alert_rule_test:
      - { eval_time: 35m, alertname: WeirRepairStalled }

  - name: maintenance hides neither an obstacle to repair nor a lost node's data, but a node that has been rebuilt is no alarm
    interval: 1m
    input_series:
      - { series: 'weir_cell_node_in_maintenance{cell="0", node="n3"}', values: "1x40" }
      - { series: 'weir_cell_degraded_bytes{cell="0"}', values: "1000x40" }
      - { series: 'weir_cell_pieces_rebuilt_total{cell="0"}', values: "0x40" }
      - { series: 'weir_cell_node_in_maintenance{cell="1", node="n3"}', values: "1x40" }
      - { series: 'weir_cell_degraded_bytes{cell="1"}', values: "1000x40" }
      - { series: 'weir_cell_pieces_rebuilt_total{cell="1"}', values: "0x40" }
      - { series: 'weir_cell_node_in_maintenance{cell="2", node="n3"}', values: "1x40" }
      - { series: 'weir_cell_degraded_bytes{cell="2"}', values: "1000x40" }
      - { series: 'weir_cell_pieces_rebuilt_total{cell="2"}', values: "0x40" }
      - { series: 'weir_cell_redundancy_bound_seconds{cell="0"}', values: "4294967295x40" }
      - { series: 'weir_cell_node_state{cell="1", node="n4", state="lost"}', values: "1x40" }
      - { series: 'weir_cell_node_used_bytes{cell="1", node="n4"}', values: "500x40" }
      - { series: 'weir_cell_node_state{cell="2", node="n4", state="lost"}', values: "1x40" }
      - { series: 'weir_cell_node_used_bytes{cell="2", node="n4"}', values: "0x40" }
    promql_expr_test:
      - expr: count by (cell) (ALERTS{alertname="WeirRepairStalled", alertstate="firing"})
        eval_time: 35m
        exp_samples: [{ labels: '{cell="0"}', value: 1 }, { labels: '{cell="1"}', value: 1 }]

  - name: fullness goes by what can be written, however much is stranded
    interval: 1m
    input_series:
      - { series: 'weir_cell_raw_bytes{instance="c0", copies="3", part="stored"}', values: "100x40" }
      - { series: 'weir_cell_raw_bytes{instance="c0", copies="3", part="stranded"}', values: "400x40" }
      - { series: 'weir_cell_raw_bytes{instance="c0", copies="3", part="free"}', values: "11x20 9x20" }
    alert_rule_test:
      - { eval_time: 20m, alertname: WeirNearlyFull }
      - eval_time: 35m
        alertname: WeirNearlyFull
        exp_alerts:
          - exp_labels: { severity: page, copies: "3" }
            exp_annotations:
              summary: The data can grow by less than a tenth before writes are refused. Add nodes.

  - name: one slow read in a thousand is no alarm, and one in ten is
    interval: 1m
    input_series:
      - { series: 'weir_cell_read_duration_seconds_bucket{instance="c0", le="0.008192"}', values: "0+999x20 20880+900x30" }
      - { series: 'weir_cell_read_duration_seconds_bucket{instance="c0", le="0.016384"}', values: "0+1000x51" }
      - { series: 'weir_cell_read_duration_seconds_bucket{instance="c0", le="+Inf"}', values: "0+1000x51" }
    alert_rule_test:
      - { eval_time: 20m, alertname: WeirSlowReads }
      - eval_time: 45m
        alertname: WeirSlowReads
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations:
              summary: Reads take over 10 ms at p99. Look at the flash hit ratio, and for a slow node.

  - name: a volume that stays slow is named with the cause
    interval: 15s
    input_series:
      - { series: 'weir_cell_slow_volume{instance="c0", volume="db", cause="misses"}', values: "1x20" }
    alert_rule_test:
      - { eval_time: 1m, alertname: WeirSlowVolume }
      - eval_time: 3m
        alertname: WeirSlowVolume
        exp_alerts:
          - exp_labels: { severity: ticket, volume: db, cause: misses }
            exp_annotations: { summary: "Volume db is slow, and the cause is misses. `weir status` says more." }

  - name: a disk is named when its errors mount, and when it fails
    interval: 1m
    input_series:
      - { series: 'weir_cell_disk_errors_total{instance="c0", node="n3", disk="sdb", kind="read"}', values: "0 1x5 46x9" }
      - { series: 'weir_cell_disk_state{instance="c0", node="n3", disk="sdb", state="failed"}', values: "_x10 1x5" }
    alert_rule_test:
      - { eval_time: 5m, alertname: WeirDiskErrors }
      - eval_time: 9m
        alertname: WeirDiskErrors
        exp_alerts:
          - exp_labels: { severity: ticket, node: n3, disk: sdb }
            exp_annotations: { summary: Disk sdb of n3 keeps having errors. Drain it before it fails. }
      - eval_time: 13m
        alertname: WeirDiskLost
        exp_alerts:
          - exp_labels: { severity: ticket, node: n3, disk: sdb }
            exp_annotations: { summary: Disk sdb of n3 has failed or is missing. Replace it or remove it. }

  - name: a certificate that is due is named once, however many processes see it, and pages in its last two days
    interval: 1m
    input_series:
      - { series: 'weir_credential_due{instance="n0", holder="the authority"}', values: "0x4 1x15" }
      - { series: 'weir_credential_due{instance="n1", holder="the authority"}', values: "0x4 1x15" }
      - { series: 'weir_credential_left_seconds{instance="n0", holder="the authority"}', values: "173400-60x20" }
    alert_rule_test:
      - { eval_time: 3m, alertname: WeirCredentialDue }
      - { eval_time: 8m, alertname: WeirCredentialExpiring }
      - eval_time: 8m
        alertname: WeirCredentialDue
        exp_alerts:
          - exp_labels: { severity: ticket, holder: the authority }
            exp_annotations: { summary: "The certificate of the authority is due for renewal. `weir status` says how." }
      - eval_time: 15m
        alertname: WeirCredentialExpiring
        exp_alerts:
          - exp_labels: { severity: page, holder: the authority }
            exp_annotations:
              summary: "The certificate of the authority expires within two days. After that, no new connection works with it."

  - name: gateway_missing is an alarm once it has lasted, whichever controller reports it
    interval: 15s
    input_series:
      - { series: 'weir_cell_warning{instance="c0", code="gateway_missing", about="g1"}', values: "1x1 stale" }
      - { series: 'weir_cell_warning{instance="c2", code="gateway_missing", about="g1"}', values: "_x2 1x20" }
    alert_rule_test:
      - { eval_time: 0m, alertname: WeirGatewayMissing }
      - eval_time: 2m
        alertname: WeirGatewayMissing
        exp_alerts:
          - exp_labels: { severity: page, about: g1 }
            exp_annotations: { summary: "Gateway g1 has attachments and serves nobody, so its guests wait. Start it." }

  - name: standby_down is an alarm once it has lasted, whichever controller reports it
    interval: 15s
    input_series:
      - { series: 'weir_cell_warning{instance="c0", code="standby_down", about="c1"}', values: "1x1 stale" }
      - { series: 'weir_cell_warning{instance="c2", code="standby_down", about="c1"}', values: "_x2 1x20" }
    alert_rule_test:
      - { eval_time: 0m, alertname: WeirStandbyDown }
      - eval_time: 2m
        alertname: WeirStandbyDown
        exp_alerts:
          - exp_labels: { severity: ticket, about: c1 }
            exp_annotations: { summary: "Standby c1 is down or could not take over. `weir status` says why." }

  - name: standby_unfit is an alarm once it has lasted, whichever controller reports it
    interval: 15s
    input_series:
      - { series: 'weir_cell_warning{instance="c0", code="standby_unfit", about="c1"}', values: "1x1 stale" }
      - { series: 'weir_cell_warning{instance="c2", code="standby_unfit", about="c1"}', values: "_x2 1x20" }
    alert_rule_test:
      - { eval_time: 0m, alertname: WeirStandbyDown }
      - eval_time: 2m
        alertname: WeirStandbyDown
        exp_alerts:
          - exp_labels: { severity: ticket, about: c1 }
            exp_annotations: { summary: "Standby c1 is down or could not take over. `weir status` says why." }

  - name: standby_unreached is an alarm once it has lasted, whichever controller reports it
    interval: 15s
    input_series:
      - { series: 'weir_cell_warning{instance="c0", code="standby_unreached", about="c1"}', values: "1x1 stale" }
      - { series: 'weir_cell_warning{instance="c2", code="standby_unreached", about="c1"}', values: "_x2 1x20" }
    alert_rule_test:
      - { eval_time: 0m, alertname: WeirStandbyUnreached }
      - eval_time: 2m
        alertname: WeirStandbyUnreached
        exp_alerts:
          - exp_labels: { severity: ticket, about: c1 }
            exp_annotations: { summary: "Some nodes or gateways do not reach standby c1. `weir status` names them." }

  - name: etcd_member_down is an alarm once it has lasted, whichever controller reports it
    interval: 15s
    input_series:
      - { series: 'weir_cell_warning{instance="c0", code="etcd_member_down", about="e2"}', values: "1x1 stale" }
      - { series: 'weir_cell_warning{instance="c2", code="etcd_member_down", about="e2"}', values: "_x2 1x20" }
    alert_rule_test:
      - { eval_time: 0m, alertname: WeirEtcdMemberDown }
      - eval_time: 2m
        alertname: WeirEtcdMemberDown
        exp_alerts:
          - exp_labels: { severity: ticket, about: e2 }
            exp_annotations: { summary: "Member e2 of etcd is down or out of reach. The cell stops without a majority." }

  - name: etcd_nearly_full is an alarm once it has lasted, whichever controller reports it
    interval: 15s
    input_series:
      - { series: 'weir_cell_warning{instance="c0", code="etcd_nearly_full", about="e0"}', values: "1x1 stale" }
      - { series: 'weir_cell_warning{instance="c2", code="etcd_nearly_full", about="e0"}', values: "_x2 1x20" }
    alert_rule_test:
      - { eval_time: 0m, alertname: WeirEtcdNearlyFull }
      - eval_time: 2m
        alertname: WeirEtcdNearlyFull
        exp_alerts:
          - exp_labels: { severity: page, about: e0 }
            exp_annotations: { summary: "Member e0 of etcd is near its quota, at which the cell stops." }

  - name: disk_slow is an alarm once it has lasted, whichever controller reports it
    interval: 15s
    input_series:
      - { series: 'weir_cell_warning{instance="c0", code="disk_slow", about="n2"}', values: "1x1 stale" }
      - { series: 'weir_cell_warning{instance="c2", code="disk_slow", about="n2"}', values: "_x2 1x20" }
    alert_rule_test:
      - { eval_time: 0m, alertname: WeirSlowNode }
      - eval_time: 2m
        alertname: WeirSlowNode
        exp_alerts:
          - exp_labels: { severity: ticket, about: n2 }
            exp_annotations: { summary: "Node n2 or one of its disks is slow. Mend it or drain it." }

  - name: node_late is an alarm once it has lasted, whichever controller reports it
    interval: 15s
    input_series:
      - { series: 'weir_cell_warning{instance="c0", code="node_late", about="n2"}', values: "1x1 stale" }
      - { series: 'weir_cell_warning{instance="c2", code="node_late", about="n2"}', values: "_x2 1x20" }
    alert_rule_test:
      - { eval_time: 0m, alertname: WeirSlowNode }
      - eval_time: 2m
        alertname: WeirSlowNode
        exp_alerts:
          - exp_labels: { severity: ticket, about: n2 }
            exp_annotations: { summary: "Node n2 or one of its disks is slow. Mend it or drain it." }

  - name: a warning that has no alert of its own gets a ticket, unless the operator has caused it
    interval: 1m
    input_series:
      - { series: 'weir_cell_warning{instance="c0", code="node_turned_away", about="n9"}', values: "1x40" }
      - { series: 'weir_cell_warning{instance="c0", code="node_in_maintenance", about="n1"}', values: "1x40" }
    alert_rule_test:
      - { eval_time: 20m, alertname: WeirNeedsAttention }
      - eval_time: 35m
        alertname: WeirNeedsAttention
        exp_alerts:
          - exp_labels: { severity: ticket, code: node_turned_away }
            exp_annotations: { summary: "`weir status` has warned of node_turned_away for half an hour." }

  - name: writes_were_refused is an alarm for as long as status has it
    interval: 1m
    input_series:
      - { series: 'weir_cell_warning{instance="c0", code="writes_were_refused"}', values: "1x4 stale" }
    alert_rule_test:
      - eval_time: 3m
        alertname: WeirWritesRefused
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "Writes have been refused for lack of space, and guests may be paused. `weir status` names them." }
      - { eval_time: 6m, alertname: WeirWritesRefused }

  - name: loss_could_stop_writes is an alarm for as long as status has it
    interval: 1m
    input_series:
      - { series: 'weir_cell_warning{instance="c0", code="loss_could_stop_writes"}', values: "1x4 stale" }
    alert_rule_test:
      - eval_time: 3m
        alertname: WeirLossWouldStopWrites
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations: { summary: "The loss of one failure domain could stop writes. Add nodes." }
      - { eval_time: 6m, alertname: WeirLossWouldStopWrites }

  - name: filling_up is an alarm for as long as status has it
    interval: 1m
    input_series:
      - { series: 'weir_cell_warning{instance="c0", code="filling_up"}', values: "1x4 stale" }
    alert_rule_test:
      - eval_time: 3m
        alertname: WeirFillingUp
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations: { summary: "At its present pace the cell will be full within six weeks. `weir status` says when." }
      - { eval_time: 6m, alertname: WeirFillingUp }

  - name: a gateway whose guests have another gets a ticket, and no page
    interval: 1m
    input_series:
      - { series: 'weir_cell_warning{instance="c0", code="spare_gateway_missing", about="g1"}', values: "1x4" }
    alert_rule_test:
      - { eval_time: 3m, alertname: WeirGatewayMissing }
      - eval_time: 3m
        alertname: WeirSpareGatewayMissing
        exp_alerts:
          - exp_labels: { severity: ticket, about: g1 }
            exp_annotations: { summary: "Gateway g1 serves nobody, so some guests have a path less. Start it." }

  - name: a gateway at one end of a migration pages, since the guest may run there
    interval: 1m
    input_series:
      - { series: 'weir_cell_warning{instance="c0", code="migration_gateway_missing", about="g1"}', values: "1x4" }
    alert_rule_test:
      - eval_time: 1m
        alertname: WeirMigrationGatewayMissing
        exp_alerts:
          - exp_labels: { severity: page, about: g1 }
            exp_annotations: { summary: "Gateway g1 serves nobody, and is one end of a migration. The guest waits if it runs there. `weir status` says what to do." }

  - name: a late mirror gets a ticket, and one with two primaries a page
    interval: 1m
    input_series:
      - { series: 'weir_cell_overdue_mirrors{instance="c0"}', values: "0 2x4" }
      - { series: 'weir_cell_warning{instance="c0", code="mirror_needs_operator", about="web-1"}', values: "1x5" }
    alert_rule_test:
      - { eval_time: 1m, alertname: WeirMirrorOverdue }
      - eval_time: 3m
        alertname: WeirMirrorOverdue
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations: { summary: "Some mirrors miss their RPO. `weir mirror list` says which, and why." }
      - eval_time: 3m
        alertname: WeirMirrorNeedsOperator
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "Both sites of a mirror take writes, or neither does. `weir status` says what to do." }

  - name: a backup that is overdue gets a ticket
    interval: 1m
    input_series:
      - { series: 'weir_cell_overdue_backup_schedules{instance="c0"}', values: "0 2x4" }
    alert_rule_test:
      - { eval_time: 1m, alertname: WeirBackupOverdue }
      - eval_time: 3m
        alertname: WeirBackupOverdue
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations: { summary: "Some volumes have missed a backup. `weir backup schedules` says which, and why." }
