# The task `nvme` of `init`. The guest is an NVMe/TCP host, and runs each line that arrives on its console.
mount -t sysfs sys /sys
for module in failover net_failover virtio_net nvme-fabrics nvme-tcp; do
  insmod /modules/$module.ko
done
ip address add 10.0.2.15/24 dev eth0
ip link set eth0 up
disk=/dev/nvme0n1
rounds=0
host=5f0c8e2a-9b71-4d36-8a52-0d3c9e7b1a44

# connect NQN PORT [,OPTIONS] is what `nvme connect` does. The port is on the loopback of QEMU's machine.
connect() {
  echo "transport=tcp,traddr=10.0.2.2,trsvcid=$2,nqn=$1,hostnqn=nqn.2014-08.org.nvmexpress:uuid:$host,hostid=$host,reconnect_delay=1,ctrl_loss_tmo=-1$3" >/dev/nvme-fabrics
}

await() {
  until eval "$1"; do sleep 0.1; done
}

# Both paths are live, the first is preferred, and each has this many sectors.
await_paths() {
  await '[ "$(cat /sys/class/nvme/nvme[01]/state | xargs)" = "live live" ]'
  await '[ "$(cat /sys/block/nvme0c[01]n1/ana_state | xargs)" = "optimized non-optimized" ]' 2>/dev/null
  await "[ \"\$(cat /sys/block/nvme0*n1/size | xargs)\" = '$1 $1 $1' ]"
}

# Writes 24 MiB over some seconds, checks each block soon after, and at the end all again. The pattern names the offset and the
# round, so a lost write shows. It prints the longest that a request took.
load() {
  rounds=$((rounds + 1))
  job="--name=load --filename=$disk --offset=${1:-1M} --size=24M --direct=1 --ioengine=libaio --iodepth=16 --rw=randwrite
    --bsrange=512-256k --randseed=$rounds --verify=pattern --verify_pattern=%o\"round$rounds\" --verify_fatal=1 --verify_state_save=0"
  # Linux may send a command from the process that submits it, which then gets this signal if the gateway has just died.
  (trap '' PIPE; exec fio --minimal $job --rate=,8m --verify_backlog=32) >/report || { cat /report; false; }
  awk -F';' '$1 == 3 { printf "longest request: %d ms\n", ($15 > $56 ? $15 : $56) / 1000 }' /report
  fio --minimal $job --verify_only=1 >/report || { cat /report; false; }
}

block_of() {
  yes "$1" | head -c 4096 || true
}

# put BLOCK TEXT
put() {
  block_of "$2" | dd of=$disk bs=4096 seek="$1" iflag=fullblock oflag=direct 2>/dev/null
}

expect() {
  [ "$(dd if=$disk bs=4096 skip="$1" count=1 iflag=direct 2>/dev/null | md5sum)" = "$(block_of "$2" | md5sum)" ]
}

# Discards two MiB, zeroes the next two, and reads zeros in all.
clear_and_check() {
  blkdiscard -o 1048576 -l 2097152 $disk
  /usr/bin/fallocate --zero-range --offset 3MiB --length 2MiB $disk
  [ "$(dd if=$disk bs=1M skip=1 count=4 iflag=direct 2>/dev/null | md5sum)" = "$(head -c 4194304 /dev/zero | md5sum)" ]
}

echo "has run 0 lines"
lines=0
while read -r line </dev/ttyS0 && [ "$line" != stop ]; do
  eval "$line"
  lines=$((lines + 1))
  echo "has run $lines lines"
done
for controller in /sys/class/nvme/nvme*; do echo 1 >"$controller/delete_controller"; done
echo "the guest has finished"
poweroff -f
