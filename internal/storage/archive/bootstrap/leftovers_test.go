package bootstrap_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/bootstrap"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

func TestARestoreLeavesNoCopyButItsOwnAndThoseThatWereFinished(t *testing.T) {
	l := NewLeader(t, Small, archive.Policy{})
	l.Run(2, 10)
	for how, want := range map[string][]uint64{"interrupted": {2}, "overtaken": {2}, "lost its head": {1, 2}} {
		stored, o := memory.New(time.Now), l.Opts
		o.URL = "memory://to"
		spy, to := &Spy{Bucket: stored, Requests: map[string]int{}}, archive.New(stored, o)
		fork := func(to *archive.Archive, cluster uint64) error {
			_, _, err := bootstrap.Fork(l.Ctx, l.Reader(), to, archive.RestorePoint{}, cluster)
			return err
		}
		spy.Intercept(func(verb, name string) error {
			switch {
			case how == "interrupted" && verb == "put" && name == objname.Head:
				return ErrFlaky
			case how == "overtaken" && verb == "put" && name == objname.Ledger: // after which it puts a chunk
				if err := fork(to, 2); !errors.Is(err, bootstrap.ErrClusterExists) {
					return err
				}
			}
			return nil
		})
		if err := fork(archive.New(spy, o), 1); (err == nil) != (how == "lost its head") {
			t.Fatalf("%s: the first ended with %v", how, err)
		}
		if how != "overtaken" {
			Must(0, stored.Delete(l.Ctx, objname.Head))
			Must(0, fork(to, 2))
		}
		if left := Must(to.Clusters(l.Ctx)); !slices.Equal(left, want) {
			t.Errorf("%s: there are objects of the clusters %v", how, left)
		}
	}
}
