package faults

import (
	"fmt"
	"maps"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/faults/record"
)

// Meanwhile the source's leaders die, and it compacts and deletes its history.
func TestRestoreFromALiveClusterHoldsExactlyTheKeysOfItsRevision(t *testing.T) {
	tr := begin(t, setup{flags: []string{"--restore-period", "20s"}}) // a chosen revision must outlast the command
	// A restore sees only the bucket, and one of no keys would prove nothing.
	written := tr.load.Revision()
	tr.awaitHead("the first writes to be flushed", func(h head.Head) bool { return h.Tip.Revision >= written })
	forks := map[string]int64{}
	for i := range 4 {
		tr.leader().Kill()
		url := strings.Replace(tr.cluster.BucketURL(), "/"+cluster.Prefix, fmt.Sprint("/fork", i), 1)
		if i%2 == 0 {
			forks[url] = tr.restore(url)
		} else { // most likely in the middle of a chunk
			forks[url] = tr.head().Tip.Revision - 7
			tr.restore(url, "--revision", fmt.Sprint(forks[url]))
		}
		tr.mend()
		tr.awaitAllVote()
		tr.carryOn()
	}
	tr.end()

	for url, revision := range forks {
		listed, err := clustertest.Client(t, tr.readOnlyNode(url)).Get(tr.patience(), "", clientv3.WithPrefix(), clientv3.WithSerializable())
		tr.must(err)
		got := map[string]record.KV{}
		for _, kv := range listed.Kvs {
			got[string(kv.Key)] = record.KV{
				Key: string(kv.Key), Value: record.DigestOf(kv.Value), Create: kv.CreateRevision, Mod: kv.ModRevision, Version: kv.Version, Lease: kv.Lease,
			}
		}
		if want := keysAt(tr.reader.History, revision); len(want) == 0 || !maps.Equal(got, want) {
			t.Errorf("the %d keys restored as of revision %d are not the %d of the history", len(got), revision, len(want))
		}
	}
}

func TestReadOnlyNodeFollowsALiveClusterThroughFailovers(t *testing.T) {
	tr := begin(t, setup{})
	mirror := tr.readOnlyNode(tr.cluster.BucketURL())
	for range 2 {
		tr.leader().Kill()
		tr.carryOn()
		tr.mend()
		tr.awaitAllVote()
	}
	tr.awaitHead("some history to be dropped", func(h head.Head) bool { return h.Floor.Index > 0 })
	tr.settle()
	last := <-clustertest.Client(t, mirror).Watch(tr.patience(), "", clientv3.WithPrefix(), clientv3.WithRev(tr.load.Revision()))
	if len(last.Events) == 0 {
		t.Fatal("the last write never reached it:", last.Err())
	}
	_, err := tr.load.Inspect(tr.patience(), mirror, true)
	tr.must(err)
	tr.judge()
}

// restore runs the command, and returns the revision that it says it took.
func (tr *trial) restore(to string, flags ...string) int64 {
	tr.Helper()
	binary, err := cluster.Build()
	tr.must(err)
	said, err := exec.CommandContext(tr.patience(), binary, append([]string{"restore", "--bucket", tr.cluster.BucketURL(), "--to", to}, flags...)...).CombinedOutput()
	match := regexp.MustCompile(`as of revision (\d+)`).FindSubmatch(said)
	if err != nil || match == nil {
		tr.Fatalf("cairn restore %v: %v\n%s", flags, err, said)
	}
	revision, err := strconv.ParseInt(string(match[1]), 10, 64)
	tr.must(err)
	return revision
}

// readOnlyNode starts one that is no part of the trial's cluster, and returns its address.
func (tr *trial) readOnlyNode(bucketURL string) string {
	return clustertest.Start(tr.T, cluster.Config{Nodes: 1, Flags: []string{"--read-only", "--bucket", bucketURL}}).Endpoints()[0]
}

func keysAt(history record.History, revision int64) map[string]record.KV {
	keys := map[string]record.KV{}
	for _, commit := range history[:revision-1] {
		for _, kv := range commit.Changes {
			if keys[kv.Key] = kv; kv.Deleted() {
				delete(keys, kv.Key)
			}
		}
	}
	return keys
}
