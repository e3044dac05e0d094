package node

import (
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// stallTime is how long a request to a cloud's store may be silent.
const stallTime = 15 * time.Second

// readStalling makes a stopping node's last check of a bucket in which some gets of data stall.
func readStalling(t *testing.T, stalls func(name string) bool) (took time.Duration, err error) {
	synctest.Test(t, func(t *testing.T) {
		l := archivetest.Busy(t)
		l.Put("after the last snapshot", 100)
		l.Flush()
		l.Bucket.Intercept(func(verb, name string) error {
			if verb != "get" || name == objname.Head || !stalls(name) {
				return nil
			}
			time.Sleep(stallTime)
			return bucket.ErrStalled
		})
		began := time.Now()
		err = (&deps{logger: slog.New(slog.DiscardHandler), archive: l.Reader()}).readWholeBucket(t.Context())
		took = time.Since(began)
	})
	return took, err
}

func TestAStoppingNodeSoonGivesUpOnASilentBucketAndSaysSo(t *testing.T) {
	if took, err := readStalling(t, func(string) bool { return true }); err == nil || took >= 3*stallTime {
		t.Errorf("after %v it said %v", took, err)
	}
}

func TestAStoppingNodeReadsOnAfterOneStallOfEachRequest(t *testing.T) {
	var asked sync.Map
	took, err := readStalling(t, func(name string) bool {
		_, again := asked.LoadOrStore(name, nil)
		return !again
	})
	if err != nil || took < stallTime {
		t.Errorf("after %v it said %v", took, err)
	}
}
