# A guest of the task `nvme` reads this to become a node of Kubernetes, but for the kubelet.
insmod /modules/libcrc32c.ko
insmod /modules/xfs.ko
# A local cluster's gateways give out loopback addresses, so the guest reaches the loopback of QEMU's machine in place of its own.
echo 1 >/proc/sys/net/ipv4/conf/eth0/route_localnet
ip route add 127.0.0.0/8 via 10.0.2.2
mkdir -p /etc /run /tmp /pods /first
ln -s /proc/mounts /etc/mtab

# start_plugin NAME. A program in /first takes the place of the real one.
start_plugin() {
  rm -f /run/csi.sock
  PATH=/first:/usr/bin /usr/bin/weir csi node --socket /run/csi.sock --name "$1" --state /run/state &
  plugin=$!
  await '[ -S /run/csi.sock ]'
}

kill_plugin() {
  kill -9 "$plugin"
  wait "$plugin" || true
}

forward_calls() {
  /usr/bin/socat TCP-LISTEN:7000,fork,reuseaddr,nodelay UNIX-CONNECT:/run/csi.sock &
  await 'netstat -ltn 2>/dev/null | grep :7000 >/dev/null'
}

await_live_paths() {
  await "[ \$(cat /sys/class/nvme/nvme*/state 2>/dev/null | grep -c live) = $1 ]"
}

# fill DIR NAME KIB writes a file durably, and keeps its checksum in memory.
fill() {
  head -c $(($3 * 1024)) /dev/urandom >/tmp/$2
  dd if=/tmp/$2 of=$1/$2 bs=1M conv=fsync 2>/dev/null
  md5sum </tmp/$2 >/tmp/$2.sum
  rm /tmp/$2
}

# check DIR NAME... reads files from the disk.
check() {
  echo 3 >/proc/sys/vm/drop_caches
  directory=$1
  shift
  for name in "$@"; do md5sum <$directory/$name | cmp - /tmp/$name.sum; done
}

# Writes files until `stop_writing`, which checks them all.
begin_writing() {
  rm -f /tmp/stop /tmp/stream*
  (trap '' PIPE; n=0; while [ ! -e /tmp/stop ]; do n=$((n % 100 + 1)); fill $1 stream$n 64; done) &
  writer=$!
  await '[ -e /tmp/stream2.sum ]'
}

stop_writing() {
  touch /tmp/stop
  wait "$writer"
  check $1 $(ls /tmp | sed -n 's/^\(stream.*\)\.sum$/\1/p')
}

mib_in() {
  echo $(($(stat -f -c '%b * %S' $1) >> 20))
}

refuses() {
  if (eval "$1") 2>/dev/null; then false; fi
}
