#!/bin/bash
# Writes cmd/cairn/default.pgo anew, from which Go's compiler learns what to inline. Run it from the repository's root,
# before a release or after a large change to the write path. It takes about two minutes. Arguments go to both benchmarks.
set -euo pipefail
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
go build -pgo=off -o "$work" ./cmd/cairn ./bench

profile() {
	"$work/bench" "$@" --duration 12s --warm-up 2s --cairn-binary "$work/cairn" --cairn-flag=--enable-pprof >"$work/$1.log" 2>&1 &
	local bench=$! address
	until grep -q measuring "$work/$1.log"; do
		kill -0 $bench || { cat "$work/$1.log"; exit 1; }
		sleep 0.2
	done
	for address in $(pgrep -aP $bench | grep -o -- '--http-listen [^ ]*' | cut -d' ' -f2); do
		curl -fsS -o "$work/$1-$address.pprof" "http://$address/debug/pprof/profile?seconds=10" &
	done
	wait $bench
	wait
}

profile heartbeats --keys 300000 "$@"
profile fleet --tasks 4 "$@"
go tool pprof -proto -output cmd/cairn/default.pgo "$work"/*.pprof
