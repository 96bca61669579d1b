# Alerts for a job named "weir" that scrapes every process. See docs/guide/monitoring.md.
#
# A cell's figures move to another controller at a failover. Dropping `instance` keeps an alert's clock running.
groups:
  - name: weir
    rules:
      - alert: WeirNoActiveController
        expr: >
          max without (instance) (weir_controller_active) == 0 or absent(weir_controller_active)
          or (max by (job, cell) (up{job="weir", cell!=""}) unless on (job, cell) weir_controller_active)
        for: 30s
        labels: { severity: page }
        annotations:
          summary: No controller is active. Nothing connects or is repaired until one is.

      - alert: WeirNoActiveDirectory
        expr: >
          max without (instance) (weir_directory_active) == 0
          or (max without (instance) (max_over_time(weir_directory_active[1d])) unless max without (instance) (weir_directory_active))
        for: 1m
        labels: { severity: page }
        annotations:
          summary: No directory is active. No volume is created, or found by a new gateway, until one is.

      - alert: WeirCellUnusable
        expr: max without (instance, code) (weir_directory_warning and on (job, instance) weir_directory_active == 1)
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "The directory cannot use cell {{ $labels.about }}, so its volumes cannot be opened. `weir status` says why."

      - alert: WeirProcessNotReady
        expr: up{job="weir"} == 0 or weir_ready == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is down or not ready. If it answers, /ready says why."

      - alert: WeirNodeLost
        expr: max without (instance, state) (weir_cell_node_state{state="lost"}) == 1
        labels: { severity: ticket }
        annotations:
          summary: "Node {{ $labels.node }} is lost. Bring it back, replace it or forget it."

      - alert: WeirDiskLost
        expr: max without (instance, state) (weir_cell_disk_state{state=~"failed|missing"}) == 1
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "Disk {{ $labels.disk }} of {{ $labels.node }} has failed or is missing. Replace it or remove it."

      - alert: WeirDiskErrors
        expr: sum without (instance, kind) (increase(weir_cell_disk_errors_total[1d])) >= 10
        labels: { severity: ticket }
        annotations:
          summary: "Disk {{ $labels.disk }} of {{ $labels.node }} keeps having errors. Drain it before it fails."

      - alert: WeirBlocksLost
        expr: max without (instance) (weir_cell_blocks_lost) == 1
        labels: { severity: page }
        annotations:
          summary: Blocks are lost, or may be. `weir status` says which, and what could bring them back.

      - alert: WeirAwaitsGoOn
        expr: max without (instance) (weir_cell_warning{code="awaits_go_on"}) == 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "Volumes wait for {{ $labels.about }}, which may know of later writes. If it will not come back soon, run `weir go-on --without {{ $labels.about }}`. `weir status` has the command with every name."

      - alert: WeirGuestsWait
        expr: >
          max without (instance, about) (weir_cell_warning{code=~"too_few_pieces|reads_wait|log_end_unknown|log_copy_unplaced|loss_awaits_acceptance|volume_cannot_open|names_(clash|unchecked)|wrong_store|store_(rolled_back|recovering|unvalidated)|writes_lack_witnesses|changes_unsaved|attaching_awaits_witnesses|gateway_waits|writes_paused|lease_not_renewed"}) == 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "Some volumes cannot be read or written, because of {{ $labels.code }}. `weir status` says what to do."

      # Maintenance explains that nothing is rebuilt, unless repair has met an obstacle or a lost node still has data.
      - alert: WeirRepairStalled
        expr: |
          max without (instance) (weir_cell_degraded_bytes) > 0
            and sum without (instance) (increase(weir_cell_pieces_rebuilt_total[10m])) == 0
            unless (
              max without (instance, node) (weir_cell_node_in_maintenance) == 1
                unless max without (instance) (weir_cell_redundancy_bound_seconds) == 4294967295
                unless max without (instance, node) (weir_cell_node_used_bytes and ignoring (state) weir_cell_node_state{state="lost"} == 1) > 0
            )
        # Longer than --rebuild-after, during which a silent node is waited for.
        for: 20m
        labels: { severity: page }
        annotations:
          summary: Data lacks its redundancy, and nothing is being rebuilt. `weir status` says why.

      - alert: WeirNearlyFull
        expr: |
          max without (instance, part) (weir_cell_raw_bytes{copies="3", part="free"})
            < 0.1 * max without (instance, part) (weir_cell_raw_bytes{copies="3", part="stored"})
        for: 10m
        labels: { severity: page }
        annotations:
          summary: The data can grow by less than a tenth before writes are refused. Add nodes.

      - alert: WeirWritesRefused
        expr: max without (instance, code, about) (weir_cell_warning{code=~"writes_were_refused|all_writes_refused|writes_unplaced"}) == 1
        labels: { severity: page }
        annotations:
          summary: "Writes have been refused for lack of space, and guests may be paused. `weir status` names them."

      - alert: WeirLossWouldStopWrites
        expr: max without (instance, code, about) (weir_cell_warning{code="loss_could_stop_writes"}) == 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "The loss of one failure domain could stop writes. Add nodes."

      - alert: WeirFillingUp
        expr: max without (instance, code, about) (weir_cell_warning{code="filling_up"}) == 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "At its present pace the cell will be full within six weeks. `weir status` says when."

      - alert: WeirSlowReads
        expr: histogram_quantile(0.99, sum without (instance) (rate(weir_cell_read_duration_seconds_bucket[5m]))) > 0.01
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: Reads take over 10 ms at p99. Look at the flash hit ratio, and for a slow node.

      - alert: WeirSlowVolume
        expr: max without (instance) (weir_cell_slow_volume) == 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "Volume {{ $labels.volume }} is slow, and the cause is {{ $labels.cause }}. `weir status` says more."

      - alert: WeirCredentialDue
        expr: max without (instance) (weir_credential_due) == 1
        labels: { severity: ticket }
        annotations:
          summary: "The certificate of {{ $labels.holder }} is due for renewal. `weir status` says how."

      - alert: WeirCredentialExpiring
        expr: min without (instance) (weir_credential_left_seconds and weir_credential_due == 1) < 2 * 86400
        labels: { severity: page }
        annotations:
          summary: "The certificate of {{ $labels.holder }} expires within two days. After that, no new connection works with it."

      - alert: WeirBackupOverdue
        expr: max without (instance) (weir_cell_overdue_backup_schedules) > 0
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "Some volumes have missed a backup. `weir backup schedules` says which, and why."

      - alert: WeirMirrorOverdue
        expr: max without (instance) (weir_cell_overdue_mirrors) > 0
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "Some mirrors miss their RPO. `weir mirror list` says which, and why."

      - alert: WeirMirrorNeedsOperator
        expr: max without (instance, code, about) (weir_cell_warning{code="mirror_needs_operator"}) == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Both sites of a mirror take writes, or neither does. `weir status` says what to do."

      - alert: WeirGatewayMissing
        expr: max without (instance, code) (weir_cell_warning{code="gateway_missing"}) == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Gateway {{ $labels.about }} has attachments and serves nobody, so its guests wait. Start it."

      - alert: WeirMigrationGatewayMissing
        expr: max without (instance, code) (weir_cell_warning{code="migration_gateway_missing"}) == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Gateway {{ $labels.about }} serves nobody, and is one end of a migration. The guest waits if it runs there. `weir status` says what to do."

      - alert: WeirSpareGatewayMissing
        expr: max without (instance, code) (weir_cell_warning{code="spare_gateway_missing"}) == 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "Gateway {{ $labels.about }} serves nobody, so some guests have a path less. Start it."

      - alert: WeirStandbyDown
        expr: max without (instance, code) (weir_cell_warning{code=~"standby_down|standby_unfit"}) == 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "Standby {{ $labels.about }} is down or could not take over. `weir status` says why."

      - alert: WeirStandbyUnreached
        expr: max without (instance, code) (weir_cell_warning{code="standby_unreached"}) == 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "Some nodes or gateways do not reach standby {{ $labels.about }}. `weir status` names them."

      - alert: WeirEtcdMemberDown
        expr: max without (instance, code) (weir_cell_warning{code="etcd_member_down"}) == 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "Member {{ $labels.about }} of etcd is down or out of reach. The cell stops without a majority."

      - alert: WeirEtcdNearlyFull
        expr: max without (instance, code) (weir_cell_warning{code="etcd_nearly_full"}) == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Member {{ $labels.about }} of etcd is near its quota, at which the cell stops."

      - alert: WeirSlowNode
        expr: max without (instance, code) (weir_cell_warning{code=~"disk_slow|node_late"}) == 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "Node {{ $labels.about }} or one of its disks is slow. Mend it or drain it."

      - alert: WeirLongMaintenance
        expr: max without (instance, code) (weir_cell_warning{code="node_in_maintenance"}) == 1
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "Node {{ $labels.about }} has been in maintenance for half an hour."

      # Whatever else status warns of. Leave a code out only if a rule above fires on that very warning.
      - alert: WeirNeedsAttention
        expr: >
          max without (instance, about) (weir_cell_warning{code!~"node_in_maintenance|(spare_|migration_)?gateway_missing|standby_(down|unfit|unreached)|etcd_(member_down|nearly_full)|disk_slow|node_late|blocks_(may_be_)?lost|filling_up|loss_could_stop_writes|all_writes_refused|writes_(were_refused|unplaced)"}) == 1
          or max without (instance, about) (weir_directory_warning) == 1
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "`weir status` has warned of {{ $labels.code }} for half an hour."
