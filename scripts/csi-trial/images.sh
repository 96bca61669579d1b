# Makes the nodes' disk, which has every image, so that a node pulls none. Debian's packages are fetched only once for each folder.

buildah() { command buildah --root "$work/layers" --runroot "$work/layers/run" --storage-driver vfs "$@"; }

# image NAME FILE PLACE ENTRYPOINT makes an image that has only that file, and prints its identifier.
image() {
    local container
    container=$(buildah from scratch)
    buildah copy --quiet "$container" "$2" "$3" >&2
    buildah config --entrypoint "$4" "$container"
    buildah commit --quiet --rm "$container" "docker-archive:root/images/${1//[\/:]/-}.tar:$1"
}

make_disk() {
    [ -f base.tar ] || mmdebstrap --quiet --variant=minbase bookworm base.tar
    [ -f node.tar ] || mmdebstrap --quiet --variant=apt \
        --include=linux-image-cloud-amd64,containerd,runc,mount,iproute2,iptables,socat,busybox-static bookworm node.tar
    rm -rf root layers context
    mkdir -p root/images root/opt context
    tar -xf node.tar -C root
    cp -L root/vmlinuz root/initrd.img .
    cp "$parts/node-init" "$(command -v csi-sanity)" root/opt/
    cp "$(command -v kubelet)" root/usr/bin/

    local base name
    base=$(buildah from scratch)
    buildah add --quiet "$base" base.tar /
    buildah commit --quiet --rm "$base" debian:bookworm-slim
    cp "$weir" context/weir
    buildah build --quiet --pull-never --isolation chroot --file "$manifests/Containerfile" \
        --tag docker-archive:root/images/weir.tar:localhost/weir:0.5.0 context
    image localhost/pause:1 root/bin/busybox /sleep '["/sleep", "inf"]'
    for name in $(sed -n 's|.*SIDECARS/\(.*\), newTag: \(.*\)}|localhost/\1:\2|p' "$manifests/kustomization.yaml"); do
        image "$name" "$(command -v "$(basename "${name%:*}")")" /sidecar '["/sidecar"]'
    done

    # Under emulation, unpacking them would take minutes.
    unshare --mount --net --pid --fork chroot root sh -ec '
        mount -t proc proc /proc
        echo "disabled_plugins = [\"cri\"]" >/images/config.toml
        containerd --config /images/config.toml 2>/images/log &
        until ctr version >/dev/null 2>&1; do sleep 0.2; done
        for image in /images/*.tar; do ctr --namespace k8s.io images import "$image"; done
        kill $! && wait'
    rm -rf root/images disk.img
    mke2fs -q -t ext4 -d root disk.img 6G
    rm -rf root layers context
}
