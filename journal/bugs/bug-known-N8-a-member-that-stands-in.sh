#!/usr/bin/env bash
# Moves a fenced etcd of three members on loopback to a fourth, and shows that the three stop. Usage: SCRIPT ETCD-BINARY EMPTY-DIRECTORY
etcd=$1 dir=$2 peers=m1=http://127.0.0.1:23811,m2=http://127.0.0.1:23812,m3=http://127.0.0.1:23813
start() {
  "$etcd" --name "m$1" --data-dir "$dir/m$1" --initial-cluster "$2" --initial-cluster-state "$3" \
    --listen-client-urls "http://127.0.0.1:2380$1" --advertise-client-urls "http://127.0.0.1:2380$1" \
    --listen-peer-urls "http://127.0.0.1:2381$1" --initial-advertise-peer-urls "http://127.0.0.1:2381$1" 2>"$dir/m$1.log" &
  pids[$1]=$!
}
ctl() { ETCDCTL_API=3 timeout 8 etcdctl --endpoints "127.0.0.1:2380$1" --command-timeout 6s "${@:2}" 2>&1; }
trap 'kill -9 "${pids[@]}" 2>/dev/null' EXIT
for i in 1 2 3; do start $i $peers new; done
sleep 10
ctl 1 put k old
for alarm in NOSPACE CORRUPT; do curl -s -o /dev/null 127.0.0.1:23801/v3/maintenance/alarm -d "{\"action\":\"ACTIVATE\",\"memberID\":7,\"alarm\":\"$alarm\"}"; done
ctl 1 member add m4 --peer-urls http://127.0.0.1:23814 | head -1
start 4 $peers,m4=http://127.0.0.1:23814 existing
sleep 10
ctl 1 user add late:p
for i in 1 2 3; do
  ctl 4 member remove "$(ctl 4 member list | grep ", m$i," | cut -d, -f1)" | tail -1
  sleep 8
done
for i in 1 2 3; do kill -0 "${pids[$i]}" 2>/dev/null && echo "m$i runs" || echo "m$i has exited"; done
echo "the users, at the fourth: $(ctl 4 user list | tail -1)"
start 1 $peers existing
sleep 6
kill -0 "${pids[1]}" 2>/dev/null && echo "m1 runs after a restart" || echo "m1 has exited again after a restart"
