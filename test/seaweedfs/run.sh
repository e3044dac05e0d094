#!/usr/bin/env bash
# Runs the bucket's contract suite, and failovers under load, against SeaweedFS:
# an S3 server that we did not write. The first run builds it, which takes about
# ten minutes of CPU.
#
#   test/seaweedfs/run.sh              those tests
#   test/seaweedfs/run.sh COMMAND...   anything else, with the bucket's URL in CAIRN_TEST_BUCKET
#
# It listens on loopback, on ports PORT to PORT+3 and 10000 above each.
set -euo pipefail
cd "$(dirname "$0")/../.."

port=${PORT:-18330}
endpoint=http://127.0.0.1:$port
weed=$(go -C test/seaweedfs tool -n weed)
export AWS_ACCESS_KEY_ID=cairn AWS_SECRET_ACCESS_KEY=cairn-test AWS_REGION=us-east-1
export CAIRN_TEST_BUCKET="s3://cairn/test?endpoint=$endpoint"

dir=$(mktemp -d)
"$weed" server -dir="$dir" -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false \
	-s3 -s3.port="$port" -s3.port.iceberg=0 -s3.port.lance=0 -s3.autoCreateBucket=false \
	-master.port=$((port + 1)) -volume.port=$((port + 2)) -filer.port=$((port + 3)) \
	-s3.localSocket="$dir/s3.sock" -filer.localSocket="$dir/filer.sock" \
	-master.volumeSizeLimitMB=256 -volume.max=64 >"$dir/log" 2>&1 &
server=$!
stop() {
	kill -9 $server 2>/dev/null || true
	wait $server 2>/dev/null || true
	rm -rf "$dir"
	for offset in 0 1 2 3; do # no flag moves these
		rm -f /tmp/seaweedfs-*-grpc-$((port + 10000 + offset)).sock
	done
}
trap stop EXIT

put() {
	curl --fail --silent --output /dev/null --max-time 10 --request PUT "$endpoint/$1" --data-binary "$2" \
		--header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' \
		--aws-sigv4 "aws:amz:$AWS_REGION:s3" --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY"
}

# It answers requests some time before it can store an object.
tries=0
until put cairn '' || true; put cairn/ready yes; do
	if ((++tries > 120)) || ! kill -0 $server 2>/dev/null; then
		tail -n 20 "$dir/log"
		echo "SeaweedFS did not start" >&2
		exit 1
	fi
	sleep 0.5
done

if (($# == 0)); then
	set -- go test -count=1 -v -run OnARealStore ./bucket/stores ./test/e2e
fi
"$@"
