#!/usr/bin/env bash
# Takes the quorum from a fenced etcd of three members on loopback, and shows what it still answers. Usage: SCRIPT ETCD-BINARY EMPTY-DIRECTORY
peers=m1=http://127.0.0.1:23811,m2=http://127.0.0.1:23812,m3=http://127.0.0.1:23813
for i in 1 2 3; do
  "$1" --name m$i --data-dir "$2/m$i" --initial-cluster $peers \
    --listen-client-urls http://127.0.0.1:2380$i --advertise-client-urls http://127.0.0.1:2380$i \
    --listen-peer-urls http://127.0.0.1:2381$i --initial-advertise-peer-urls http://127.0.0.1:2381$i 2>"$2/m$i.log" &
  pids+=($!)
done
trap 'kill -9 "${pids[@]}" 2>/dev/null' EXIT
ctl() { ETCDCTL_API=3 timeout 5 etcdctl --endpoints 127.0.0.1:23801 --command-timeout 3s "$@" 2>&1 | tail -1; }
sleep 8
ctl put k old
lease=$(ctl lease grant 600 | cut -d' ' -f2)
for alarm in NOSPACE CORRUPT; do curl -s -o /dev/null 127.0.0.1:23801/v3/maintenance/alarm -d "{\"action\":\"ACTIVATE\",\"memberID\":7,\"alarm\":\"$alarm\"}"; done
ask() {
  echo "== $1"
  echo "user add:     $(ctl user add "u$RANDOM:p")"
  echo "read:         $(ctl get k)"
  echo "serializable: $(ctl get k --consistency s)"
  echo "renewal:      $(curl -s -m 3 127.0.0.1:23801/v3/lease/keepalive -d "{\"ID\":$((16#$lease))}" | grep -o '"TTL":"[0-9]*"')"
  echo "watch:        $(curl -s -m 2 127.0.0.1:23801/v3/watch -d '{"create_request":{"key":"aw=="}}' | grep -o '"created":true')"
  echo "alarm list:   $(ctl alarm list)"
}
member() { ETCDCTL_API=3 etcdctl --endpoints 127.0.0.1:23801 member list | grep ", $1," | cut -d, -f1; }
ask fenced
for name in m3 m2; do ctl member remove "$(member $name)"; sleep 6; done
ctl member add nobody --peer-urls http://127.0.0.1:23819
sleep 4
ask "without a quorum"
