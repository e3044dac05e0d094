package faults

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/bucket/s3"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/archive/verify"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

func TestASuccessorFinishesAKilledLeadersSnapshot(t *testing.T) {
	parallel(t)
	// With so little memory a part has 1 MiB, and the snapshot takes eight steps.
	flags := []string{"--memory-bytes", "256MiB", "--snapshot-bytes", "32MiB", "--delete-grace", "1s"}
	tr := &trial{T: t, cluster: clustertest.Start(t, cluster.Config{Nodes: 3, Flags: flags})}
	tr.awaitAllVote()
	client := clustertest.Client(t, tr.cluster.Endpoints()...)
	put := func(from, to int) {
		for k := from; k < to; k++ {
			tr.must(cluster.Await(tr.patience(), "a put", func(ctx context.Context) error {
				_, err := client.Put(ctx, fmt.Sprintf("/%02d", k), strings.Repeat(rand.Text(), 21_000))
				return err
			}))
		}
	}
	put(0, 64)
	draft := tr.awaitHead("a draft", func(h head.Head) bool { return h.Draft.Name != "" }).Draft
	tr.leader().Kill()
	put(56, 64) // so that the snapshot needs values that have been replaced
	tr.awaitHead("that snapshot", func(h head.Head) bool {
		return slices.ContainsFunc(h.Snapshots, func(s head.Snapshot) bool { return objname.Snapshot(s) == draft.Name })
	})
	b, err := s3.Open(t.Context(), tr.cluster.BucketURL())
	tr.must(err)
	report, err := verify.Archive(tr.patience(), archive.New(b, archive.Options{}))
	if tr.must(err); len(report.Damaged) > 0 || report.Snapshots == 0 {
		t.Errorf("%d snapshots are sound, and %v damaged", report.Snapshots, report.Damaged)
	}
}
