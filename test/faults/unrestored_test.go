package faults

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
)

func TestANodeThatIsStoppedAsItStartsDoesNotExitCleanlyWithTheOnlyCopy(t *testing.T) {
	parallel(t)
	for name, line := range map[string]string{"before it joins": "dividing the memory", "before it restores": "listening"} {
		t.Run(name, func(t *testing.T) {
			q := beginQuiet(t, forgetful...)
			q.put(8000, "a", "b", "c")
			holder := q.follower()
			q.must(holder.Stop(q.patience()))
			for _, n := range q.cluster.Others(holder) {
				q.rotCached(n, "a")
			}
			q.rot("a")
			q.must(q.cluster.Emulator().SetClient(q.patience(), holder.Name, emulator.Settings{Latency: emulator.Exactly(200 * time.Millisecond)}))
			earlier := len(holder.Log())
			q.must(holder.Start())
			q.must(cluster.Await(q.patience(), "it to get that far", func(context.Context) error {
				if !strings.Contains(holder.Log()[earlier:], line) {
					return errors.New("it has not")
				}
				return nil
			}))
			if holder.Stop(q.patience()) == nil && len(q.head().Snapshots) == 0 && q.cairn(q.patience(), "verify", "--bucket", q.cluster.BucketURL()) != nil {
				t.Error("it has exited with 0, and has the only copy")
			}
		})
	}
}
