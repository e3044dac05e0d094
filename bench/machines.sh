#!/bin/bash
# Starts one machine's part in the target on many machines, and returns. README.md says how to use it.
set -eu

here=$(dirname "$(realpath "$0")")
emulated='s3://cairn/target?endpoint=http://127.0.0.1:9000'
: "${RESULTS:?a folder for logs and traces}" "${WORK:?a folder for data}"
: "${BIN:=$here}" "${GENERATORS:=6}" "${BUCKET:=$emulated}"
if [ "$BUCKET" = "$emulated" ]; then # the emulator's log names a node by its key
	export AWS_ACCESS_KEY_ID=${2:-x} AWS_SECRET_ACCESS_KEY=x AWS_REGION=us-east-1 AWS_EC2_METADATA_DISABLED=true
fi
mkdir -p "$RESULTS" "$WORK"
ulimit -n "$(ulimit -Hn)"

# start NAME PROGRAM ARGUMENT... leaves a process running, with NAME.log and NAME.pid.
start() {
	"$BIN/$2" "${@:3}" >>"$RESULTS/$1.log" 2>&1 &
	echo $! >"$RESULTS/$1.pid"
}

# load NAME NUMBER FLAG... plays one generator's share of the target. One that falls behind would otherwise grow to 20 GB.
load() {
	GOMEMLIMIT=8GiB start "$1" bench load --target --stock-client=false --scale "$(awk "BEGIN { print 10 / $GENERATORS }")" --prefix "/g$2/" --seed "$2" \
		--patience 5m --trace "$RESULTS/$1.trace" "${@:3}"
}

role=${1:-}
case $role in
emulator)
	start emulator cairn emulator --listen 0.0.0.0:9000 --dir "$WORK/bucket"
	;;
bucket) # EMULATOR:PORT...
	start spread bench spread "${@:2}"
	;;
init)
	"$BIN/cairn" init --bucket "$BUCKET"
	;;
node) # HOST ZONE FLAG...
	start cairn cairn serve --name "$2" --zone "$3" --bucket "$BUCKET" --data-dir "$WORK/data" --memory-bytes 20GiB --quota-backend-bytes 100GiB \
		--peer-listen 0.0.0.0:2380 --peer-advertise "$2:2380" --client-listen 0.0.0.0:2379 --client-advertise "http://$2:2379" \
		--insecure-listen --enable-pprof "${@:4}"
	;;
sample) # FLAG...; give --probe VOTER:2382 for each voter, and --interface if a tunnel carries each byte over several
	start sample bench sample "$RESULTS/machine-$(date +%s).trace" --listen 0.0.0.0:2382 "${@:2}"
	;;
generator) # NUMBER FLAG...
	load generator "$2" --generators "$GENERATORS" --party "${PARTY:-target}" "${@:3}"
	;;
relay)
	start relay bench relay --listen 0.0.0.0:2479
	;;
floor) # NUMBER FLAG...; the relay keeps its values in memory, so a machine has fewer tasks
	load floor "$2" --tasks 3 --endpoints "${RELAY:-127.0.0.1}:2479" "${@:3}"
	;;
profile) # NAME SECONDS
	curl -sS -o "$RESULTS/$2.pprof" "http://127.0.0.1:2381/debug/pprof/profile?seconds=$3"
	;;
stop) # NAME SIGNAL
	kill -s "${3:-TERM}" "$(cat "$RESULTS/$2.pid")"
	;;
*)
	echo "usage: $0 emulator|bucket|init|node|sample|generator|relay|floor|profile|stop ARGUMENT..." >&2
	exit 2
	;;
esac
