# Stands in for ssh, systemd and `weir join`. A machine is a directory below $SITE, named after its loopback address.

ssh() (cd "$SITE/$1" && shift && eval "$*")

start_unit() {
  (
    set -af
    . etc/weir/cluster.env
    . etc/weir/machine.env
    exec sh "$SITE/$1" >>"$SITE/cluster/logs/$MACHINE-$1.log" 2>&1 </dev/null
  ) &
  echo $! >$1.pid
}

stop_unit() {
  [ -f $1.pid ] || return 0
  pid=$(cat $1.pid)
  kill -s ${SIGNAL:-TERM} $pid || true
  while grep -qs 'State:.[^Z]' /proc/$pid/task/*/status; do sleep 0.1; done
  rm $1.pid
}

systemctl() (
  verb=$1 && shift
  for unit; do
    [ $unit != --now ] || continue
    stop_unit $unit
    [ $verb != restart ] || start_unit $unit
  done
)

join() (
  machine=$(jq -r .machine $1)
  mkdir -p etc/weir slow flash
  jq -r .settings $1 >etc/weir/cluster.env
  printf '%s\n' MACHINE=$machine RACK= WEIR_LISTEN_HOST=$machine WEIR_HTTP_HOST=$machine \
    "SLOW_DISKS=$PWD/slow=256MiB" "FLASH_DISKS=$PWD/flash=20MiB" >>etc/weir/machine.env
  umask 077
  for role in $(jq -r '.services | keys[]' $1); do
    mkdir -p etc/weir/$role var/lib/weir-$role
    for pair in authorities:ca-cert revocations:ca-crl certificate:client-cert key:client-key; do
      jq -j .services.$role.${pair%:*} $1 >etc/weir/$role/${pair#*:}.pem
    done
    start_unit weir-$role
  done
)

weir() {
  case "$1 ${2:-}" in
    join*) join $2 ;;
    # etcd checks where its peers call from, and on loopback that is always the same address.
    "ca bundle") command weir "$@" --host $3 --host 127.0.0.1 ;;
    *) command weir "$@" ;;
  esac
}
