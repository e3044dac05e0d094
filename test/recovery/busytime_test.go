package recovery

import (
	"fmt"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

func TestATimeOnABusyClusterGivesItsRevisionFromTheBucketAndFromABackup(t *testing.T) {
	s := startQuick(t, 3)
	c := clustertest.Client(t, s.Nodes()[0].ClientAddress)
	var writers sync.WaitGroup
	var enough atomic.Bool
	for i := range 8 {
		writers.Go(func() {
			for !enough.Load() && s.ctx.Err() == nil {
				_, _ = c.Put(s.ctx, fmt.Sprint(i), "")
			}
		})
	}
	s.writeSome("before")
	least := s.put(s.Nodes()[1], "k", "")
	then := time.Now().Add(time.Millisecond) // stamps are no finer
	for time.Since(then) < time.Second {
		s.writeSome("within the resolution")
	}
	most := s.put(s.Nodes()[1], "k", "")
	s.writeSome("after")
	enough.Store(true)
	writers.Wait()

	backup := "file://" + t.TempDir() + "/backup"
	_, err := s.cairn("", "backup", "--to", backup)
	s.must(err)
	for _, source := range []string{s.BucketURL(), backup} {
		said, err := s.command(s.ctx, "restore", "--bucket", source, "--time", then.Format(time.RFC3339Nano), "--to", "file://"+t.TempDir()+"/drill").CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %s", err, said)
		}
		revision, _ := strconv.ParseInt(regexp.MustCompile(`as of revision (\d+)`).FindStringSubmatch(string(said))[1], 10, 64)
		if t.Logf("revision %d, of %d to %d", revision, least, most); revision < least || revision >= most {
			t.Errorf("%s gives another time's state", source)
		}
	}
}
