package bootstrap_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/crypt/crypttest"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/bootstrap"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

func TestNoEncryptedClusterIsMadeBesideWhatARunWithoutTheKeyLeft(t *testing.T) {
	l := NewLeader(t, Small, archive.Policy{})
	l.Run(2, 3)
	for _, earlier := range [][]string{nil, {"a"}, {"other"}} {
		to := memory.New(time.Now)
		fork := func(cluster uint64, keys ...string) error {
			_, _, err := bootstrap.Fork(l.Ctx, l.Reader(), archive.New(to, archive.Options{Keys: crypttest.Ring(t, keys...)}), archive.RestorePoint{}, cluster)
			return err
		}
		Must(0, fork(77, earlier...))
		Must(0, to.Delete(l.Ctx, objname.Head)) // which is written last
		switch err := fork(78, "a"); {
		case earlier == nil && !strings.Contains(fmt.Sprint(err), "not encrypted"), earlier != nil && err != nil:
			t.Errorf("after a run with the keys %q: %v", earlier, err)
		}
	}
}
