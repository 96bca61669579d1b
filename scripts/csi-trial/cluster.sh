# Starts and stops a cell of Weir, Kubernetes' control plane and two nodes, and installs the driver as its guide says.

# daemon NAME COMMAND...
daemon() {
    setsid "${@:2}" </dev/null >>"logs/$1.log" 2>&1 &
    echo $! >"pids/$1"
}

start_weir() {
    { printf 'throttle = false\ntls = true\napi_servers = 2\ngateways = 2\nnvme = true\n'
      for _ in 1 2 3 4; do printf '[[nodes]]\ncapacity = "2GiB"\nflash = "132MiB"\n'; done; } >spec.toml
    "$weir" up --detach --spec spec.toml >logs/up.log
    "$weir" ca issue platform kubernetes --ca cluster/tls/ca --out credentials >>logs/up.log
}

start_control_plane() {
    local server=$net.1
    openssl rand -hex 16 >token
    echo "$(cat token),admin,admin,system:masters" >tokens.csv
    openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=kubernetes -addext "subjectAltName=IP:$server,IP:10.96.0.1" \
        -keyout key.pem -out cert.pem 2>>logs/up.log
    daemon etcd etcd --data-dir etcd --listen-client-urls "http://$server:2379" --advertise-client-urls "http://$server:2379" \
        --listen-peer-urls "http://$server:2380"
    daemon kube-apiserver kube-apiserver --etcd-servers "http://$server:2379" --bind-address "$server" --advertise-address "$server" \
        --endpoint-reconciler-type none --service-cluster-ip-range 10.96.0.0/24 --tls-cert-file cert.pem --tls-private-key-file key.pem \
        --token-auth-file tokens.csv --authorization-mode RBAC --allow-privileged --kubelet-preferred-address-types Hostname \
        --service-account-issuer kubernetes --service-account-key-file key.pem --service-account-signing-key-file key.pem
    { kubectl config set-cluster it --server "https://$server:6443" --certificate-authority cert.pem
      kubectl config set-credentials it --token "$(cat token)"
      kubectl config set-context it --cluster it --user it
      kubectl config use-context it; } >>logs/up.log
    eventually kubectl get --raw /readyz
    daemon kube-controller-manager kube-controller-manager --kubeconfig kubeconfig --secure-port 0 --leader-elect=false \
        --root-ca-file cert.pem --service-account-private-key-file key.pem
    daemon kube-scheduler kube-scheduler --kubeconfig kubeconfig --secure-port 0 --leader-elect=false
    cat "$SNAPSHOT_CRDS"/snapshot.*.yaml | kubectl apply -f - >>logs/up.log
    eventually kubectl get volumesnapshots,volumesnapshotcontents,volumesnapshotclasses
    daemon snapshot-controller snapshot-controller --kubeconfig kubeconfig
}

start_node() {
    [ -f "$1.qcow2" ] || qemu-img create -q -f qcow2 -F raw -b disk.img "$1.qcow2"
    daemon "$1" "${XDG_CACHE_HOME:-$HOME/.cache}/weir/guest-3/qemu" -accel tcg -m 2G -smp 2 -nodefaults -display none -serial stdio \
        -no-reboot -kernel vmlinuz -initrd initrd.img -drive "file=$1.qcow2,if=virtio" \
        -netdev "user,id=net,hostfwd=tcp:$1:10250-:10250" -device virtio-net-pci,netdev=net,romfile= \
        -append "console=ttyS0 quiet no_timer_check root=/dev/vda rw init=/opt/node-init node=$1 server=$net.1:6443 token=$(cat token)"
}

install_driver() {
    local servers
    servers=$(jq -r 'map(select(.name | test("^a[0-9]")).address) | join(",")' cluster/processes.json)
    cp -r "$manifests" manifests
    sed -i "s/WEIR_CSI_API=.*/WEIR_CSI_API=$servers/; s/REGISTRY\|SIDECARS/localhost/" manifests/kustomization.yaml
    # There is no network for pods.
    cat >>manifests/kustomization.yaml <<END
patches:
  - patch: |
      {apiVersion: apps/v1, kind: Deployment, metadata: {name: weir-csi-controller},
       spec: {template: {spec: {hostNetwork: true}}}}
END
    kubectl apply -k manifests
    kubectl --namespace weir create secret generic weir-credentials --from-file credentials
    kubectl apply -f manifests/snapshots.yaml
}

up() {
    [ ! -d pids ] || { echo "take the step down first" >&2 && exit 1; }
    rm -rf logs
    mkdir logs
    [ disk.img -nt "$weir" ] || make_disk >logs/images.log
    mkdir pids
    start_weir
    start_control_plane
    start_node "$first"
    start_node "$second"
    eventually kubectl wait --for condition=Ready node "$first" "$second" --timeout 1s
    install_driver >>logs/up.log
    eventually kubectl --namespace weir rollout status daemonset/weir-csi-node deployment/weir-csi-controller --timeout 1s
    echo "export KUBECONFIG=$KUBECONFIG WEIR_CLUSTER=$WEIR_CLUSTER" >env
}

# The logs and the nodes' first disk are kept.
down() {
    [ ! -d pids ] || cat pids/* | xargs -r kill -9 || true
    [ ! -d cluster ] || "$weir" down >>logs/up.log
    rm -rf pids cluster credentials etcd manifests kubeconfig env ./*.qcow2
}
