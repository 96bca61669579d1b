# The trials. Each leaves nothing behind if it passes.

# claim NAME SIZE [MORE OF ITS SPEC] [ACCESS MODE]
claim() {
    kubectl apply -f - <<END
---
{apiVersion: v1, kind: PersistentVolumeClaim, metadata: {name: $1},
 spec: {storageClassName: weir, accessModes: [${4:-ReadWriteOnce}], resources: {requests: {storage: $2}}, ${3:-}}}
END
}

# pod NAME NODE CLAIM [block] asks for a pod that has the claim at /data.
pod() {
    local use='volumeMounts: [{name: data, mountPath: /data}]'
    [ -z "${4:-}" ] || use='volumeDevices: [{name: data, devicePath: /data}]'
    kubectl apply -f - <<END
---
{apiVersion: v1, kind: Pod, metadata: {name: $1},
 spec: {hostNetwork: true, automountServiceAccountToken: false, terminationGracePeriodSeconds: 1, nodeSelector: {kubernetes.io/hostname: "$2"},
        containers: [{name: it, image: "localhost/weir:0.5.0", command: [sleep, inf], $use}],
        volumes: [{name: data, persistentVolumeClaim: {claimName: $3}}]}}
END
}

await_pods() { eventually kubectl wait --for condition=Ready pod "$@" --timeout 1s; }
inside() { kubectl exec "$1" -- bash -ec "$2"; }
volume_of() { kubectl get pvc "$1" --output 'jsonpath={.spec.volumeName}'; }
is_off() { ! kill -0 "$(cat "pids/$1")"; }
has_no_volumes() { [ "$("$weir" volume list --json | jq length)" = 0 ]; }
has_mib() { [ "$(inside "$1" 'df -m --output=size /data | tail -1')" -gt "$2" ]; }
has_capacity() { kubectl --namespace weir get csistoragecapacities --output 'jsonpath={.items[0].capacity}' | grep '[1-9]'; }
is_refused_detach() { kubectl get volumeattachments --output yaml | tr -s ' \n' ' ' | grep 'is still connected'; }

# Writes files until /tmp/stop exists, and names each with its checksum once it is durable.
write_on() {
    inside "$1" 'n=0; until [ -e /tmp/stop ]; do n=$((n + 1)); head -c 100k /dev/urandom >/tmp/next
        dd if=/tmp/next of=/data/$n conv=fsync status=none; echo "$(md5sum </tmp/next | cut -c-32)  /data/$n"; sleep 0.2; done' >"$1.sums" &
    writer=$!
    await_writes "$1"
}
has_lines() { [ "$(wc -l <"$1")" -ge "$2" ]; }
await_writes() { eventually has_lines "$1.sums" $(($(wc -l <"$1.sums") + 5)); }
check() { kubectl exec --stdin "$1" -- md5sum --check --quiet <"$2" && echo "$1 has all $(wc -l <"$2") files"; }

tidy() {
    kubectl delete pods,volumesnapshots,pvc --all
    eventually has_no_volumes
}

sanity() {
    local controller kind
    controller=$(kubectl --namespace weir get pods --selector app=weir-csi-controller --field-selector "spec.nodeName=$first" \
        --output 'jsonpath={.items[0].metadata.uid}')
    kubectl apply -f - <<END
---
{apiVersion: v1, kind: Pod, metadata: {name: sanity},
 spec: {hostNetwork: true, nodeName: "$first", terminationGracePeriodSeconds: 1,
        containers: [{name: it, image: "localhost/weir:0.5.0", command: [sleep, inf], securityContext: {privileged: true},
                      volumeMounts: [{name: opt, mountPath: /opt}, {name: kubelet, mountPath: /var/lib/kubelet, mountPropagation: HostToContainer}]}],
        volumes: [{name: opt, hostPath: {path: /opt}}, {name: kubelet, hostPath: {path: /var/lib/kubelet}}]}}
END
    await_pods sanity
    for kind in mount block; do
        inside sanity "cd /var/lib/kubelet; ln -sf \$PWD/pods/$controller/volumes/kubernetes.io~empty-dir/socket/csi.sock /controller.sock
            /opt/csi-sanity --csi.endpoint \$PWD/plugins/csi.weir/csi.sock --csi.controllerendpoint /controller.sock \
                --csi.mountdir \$PWD/sanity-mount --csi.stagingdir \$PWD/sanity-staging --csi.testvolumeaccesstype $kind \
                --ginkgo.no-color --ginkgo.v" >"logs/sanity-$kind.log" 2>&1
        grep -A1 '^Ran ' "logs/sanity-$kind.log"
        grep -o '\[SKIPPED\] [A-Za-z].*' "logs/sanity-$kind.log" | grep -v '\] in \[' | sort | uniq -c
    done
    tidy
}

claims() {
    eventually has_capacity
    claim data 256Mi
    pod writer "$first" data
    await_pods writer
    write_on writer

    echo "The gateway in use is killed"
    local gateway
    gateway=$("$weir" volume show "$(volume_of data)" --json | jq -r .owner)
    kill -9 "$(jq --arg name "$gateway" '.[] | select(.name == $name).pid' cluster/processes.json)"
    await_writes writer

    echo "The node plugins are replaced, and the claim grows"
    kubectl --namespace weir delete pods --selector app=weir-csi-node
    kubectl patch pvc data --patch '{"spec": {"resources": {"requests": {"storage": "1Gi"}}}}'
    eventually has_mib writer 900
    await_writes writer
    "$weir" up --detach >>logs/up.log

    echo "A snapshot and a clone are made while it writes"
    cp writer.sums early.sums
    kubectl apply -f - <<END
---
{apiVersion: snapshot.storage.k8s.io/v1, kind: VolumeSnapshot, metadata: {name: monday},
 spec: {volumeSnapshotClassName: weir, source: {persistentVolumeClaimName: data}}}
END
    claim clone 1Gi 'dataSource: {kind: PersistentVolumeClaim, name: data}'
    eventually kubectl wait --for 'jsonpath={.status.readyToUse}=true' volumesnapshot/monday --timeout 1s
    pod cloned "$second" clone
    await_pods cloned
    check cloned early.sums
    inside writer 'touch /tmp/stop /data/too-late'
    wait "$writer"

    echo "The pod moves to the other node"
    kubectl delete pod writer
    pod moved "$second" data
    await_pods moved
    check moved writer.sums

    echo "The claim is deleted, and the snapshot is restored into a larger one"
    local volume
    volume=$(volume_of data)
    kubectl delete pod/moved pvc/data
    eventually kubectl wait --for delete "pv/$volume" --timeout 1s
    claim restored 2Gi 'dataSource: {apiGroup: snapshot.storage.k8s.io, kind: VolumeSnapshot, name: monday}'
    pod restored "$first" restored
    await_pods restored
    check restored early.sums
    inside restored '[ ! -e /data/too-late ]'
    has_mib restored 1900

    echo "Two nodes have one block device, as in a live migration"
    claim vm 64Mi 'volumeMode: Block' ReadWriteMany
    pod source "$first" vm block
    pod target "$second" vm block
    await_pods source target
    local name put='dd of=/data bs=4k conv=sync oflag=direct status=none' get='dd if=/data bs=4k count=1 iflag=direct status=none'
    for name in source target source; do
        inside $name "echo from $name | $put"
        inside source "$get" | grep -a "from $name"
        inside target "$get" | grep -a "from $name"
    done
    kubectl delete pod source
    kubectl patch pvc vm --patch '{"spec": {"resources": {"requests": {"storage": "128Mi"}}}}'
    eventually kubectl wait --for 'jsonpath={.status.capacity.storage}=128Mi' pvc/vm --timeout 1s
    inside target '[ "$(blockdev --getsize64 /data)" = $((128 << 20)) ]'
    inside target "echo alone | $put; $get" | grep -a alone
    tidy
}

lost_node() {
    claim data 256Mi
    pod old "$second" data
    await_pods old
    write_on old

    echo "Kubernetes is told that a node is gone, though only its kubelet is"
    kubectl --namespace weir apply -f - <<END
---
{apiVersion: v1, kind: Pod, metadata: {name: freezer},
 spec: {hostNetwork: true, hostPID: true, nodeName: "$second", restartPolicy: Never,
        containers: [{name: it, image: "localhost/weir:0.5.0", securityContext: {privileged: true},
                      command: [bash, -c, 'sleep 5; kill -STOP \$(grep -lx kubelet /proc/*/comm | cut -d/ -f3)']}]}}
END
    eventually kubectl wait --for condition=Ready=Unknown node "$second" --timeout 1s
    kubectl taint node "$second" node.kubernetes.io/out-of-service=nodeshutdown:NoExecute
    pod new "$first" data
    eventually is_refused_detach
    [ "$(kubectl get pod new --output 'jsonpath={.status.phase}')" = Pending ]

    echo "The node loses its power"
    kill -9 "$(cat "pids/$second")"
    wait "$writer" || true
    await_pods new
    check new old.sums

    echo "It comes back, and is given the volume again"
    kubectl --namespace weir delete pod freezer --force --ignore-not-found
    start_node "$second"
    kubectl taint node "$second" node.kubernetes.io/out-of-service-
    inside new 'echo newer >/data/1'
    kubectl delete pod new
    pod again "$second" data
    await_pods again
    inside again 'grep newer /data/1; echo newest >/data/1; sync /data/1'

    echo "It is restarted under its pod"
    kill -9 "$(cat "pids/$second")"
    eventually is_off "$second"
    start_node "$second"
    eventually inside again 'grep newest /data/1'

    echo "It is restarted, and its pod is deleted meanwhile"
    kill -9 "$(cat "pids/$second")"
    eventually is_off "$second"
    kubectl delete pod again --wait=false
    start_node "$second"
    pod last "$first" data
    await_pods last
    inside last 'grep newest /data/1'
    tidy
}
