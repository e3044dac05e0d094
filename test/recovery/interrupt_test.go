package recovery

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/archive/verify"
	"github.com/cairn-kv/cairn/internal/tool/recovery"
)

// A dyingBucket is the bucket as a process sees it that is killed at one of its
// requests. That request reaches the bucket, and no answer or later request does.
type dyingBucket struct {
	*memory.Bucket
	left atomic.Int64
	kill context.CancelFunc
}

func request[T any](b *dyingBucket, do func(context.Context) (T, error)) (none T, _ error) {
	left := b.left.Add(-1)
	if left > 0 {
		return do(context.Background())
	}
	if left == 0 {
		_, _ = do(context.Background())
	}
	b.kill()
	return none, context.Canceled
}

func (b *dyingBucket) Get(_ context.Context, name string) (data []byte, etag string, err error) {
	data, err = request(b, func(ctx context.Context) (data []byte, err error) {
		data, etag, err = b.Bucket.Get(ctx, name)
		return data, err
	})
	return data, etag, err
}

func (b *dyingBucket) GetRange(_ context.Context, name string, offset, length int64) ([]byte, error) {
	return request(b, func(ctx context.Context) ([]byte, error) { return b.Bucket.GetRange(ctx, name, offset, length) })
}

func (b *dyingBucket) List(_ context.Context, prefix string) ([]bucket.Object, error) {
	return request(b, func(ctx context.Context) ([]bucket.Object, error) { return b.Bucket.List(ctx, prefix) })
}

func (b *dyingBucket) Put(_ context.Context, name string, data []byte, cond bucket.Condition) (string, error) {
	return request(b, func(ctx context.Context) (string, error) { return b.Bucket.Put(ctx, name, data, cond) })
}

func (b *dyingBucket) Delete(_ context.Context, name string) error {
	_, err := request(b, func(ctx context.Context) (any, error) { return nil, b.Bucket.Delete(ctx, name) })
	return err
}

// runRecover does what the command does.
func (s *lossScene) runRecover(ctx context.Context, b bucket.Bucket) (said string, _ error) {
	plan, err := recovery.NewPlan(ctx, archive.New(b, archive.Options{}), recovery.Options{AssumeStopped: true, GiveUp: names(s.Nodes()), Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return "", err
	}
	_, err = plan.Apply(ctx)
	return plan.String(), err
}

// Real nodes make the bucket and save the logs. Each interruption then has its own copy
// in memory, and a fake clock, since a recovery waits for a lease and for the nodes.
func TestARebuildCanBeInterruptedAtEachOfItsRequests(t *testing.T) {
	s := startQuick(t, 3, "--snapshot-bytes", "1")
	s.writeSome("early")
	older := s.readHead()
	_, err := s.AwaitHead(s.ctx, "a snapshot", func(h head.Head) bool { return len(h.Snapshots) > 0 })
	s.must(err)
	s.writeSome("late")
	s.strandWrites()
	s.replaceHead(nil)
	before := s.download()
	for _, n := range s.Nodes() {
		s.requireNoStart(n, head.Missing)
	}
	withLogs := s.download()

	for name, lost := range map[string][]byte{"missing": nil, "damaged": older[1:], "rolled back": older} {
		for saved, first := range map[string]map[string][]byte{"before": withLogs, "afterwards": before} {
			t.Run(fmt.Sprint(name, ", with the logs saved ", saved), func(t *testing.T) {
				first := maps.Clone(first)
				if lost != nil {
					first["head"] = lost
				}
				requests := 0
				for finished := false; !finished && !t.Failed(); {
					requests++
					synctest.Test(t, func(t *testing.T) { finished = s.interruptRebuild(t, requests, first, withLogs) })
				}
				t.Logf("it was interrupted at each of %d requests", requests-1)
			})
		}
	}
}

// interruptRebuild kills a recovery of the objects first at a request, twice over.
// The nodes then add the objects later, and it is run again.
func (s *lossScene) interruptRebuild(t *testing.T, at int, first, later map[string][]byte) (finished bool) {
	ctx, objects := t.Context(), memory.New(time.Now)
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatalf("interrupted at request %d: %v", at, err)
		}
	}
	upload := func(some map[string][]byte) {
		for name, data := range some {
			_, err := objects.Put(ctx, name, data, bucket.Condition{})
			check(err)
		}
	}
	upload(first)
	unchanged := func(name string) bool {
		now, _, _ := objects.Get(ctx, name)
		return string(now) == string(first[name])
	}
	var said string
	for try := 0; try < 2 && unchanged("head"); try++ {
		doomed, kill := context.WithCancel(ctx)
		dying := &dyingBucket{Bucket: objects, kill: kill}
		dying.left.Store(int64(at))
		said, _ = s.runRecover(doomed, dying)
		finished = try == 0 && doomed.Err() == nil
		kill()
	}

	a, mayLose := archive.New(objects, archive.Options{}), false
	if unchanged("head") {
		upload(later)
		_, err := s.runRecover(ctx, objects)
		check(err)
	} else {
		// The new head is in place, so the operator had agreed to whatever it loses.
		mayLose = strings.Contains(said, "LOST")
		if mayLose && len(first) >= len(later) {
			t.Fatalf("every node had saved its log, yet the plan was:\n%s", said)
		}
		if _, err := s.runRecover(ctx, objects); !errors.Is(err, recovery.ErrNotNeeded) {
			t.Fatalf("interrupted at request %d, after its head: a second recovery ended with %v", at, err)
		}
	}

	state, _, err := a.Restore(ctx, nil)
	check(err)
	for key, revision := range s.confirmed {
		kv := state.Get([]byte(key))
		if kv == nil && mayLose && strings.HasPrefix(key, strandedPrefix) {
			continue
		}
		if kv == nil || kv.ModRevision != revision {
			t.Fatalf("interrupted at request %d: %s was confirmed at revision %d, and is %v", at, key, revision, kv)
		}
	}
	report, err := verify.Archive(ctx, a)
	if check(err); len(report.Damaged) > 0 {
		t.Fatalf("interrupted at request %d: %v", at, report.Damaged)
	}
	for name := range first {
		if name != "head" && name != objname.Ledger && !unchanged(name) {
			t.Fatalf("interrupted at request %d: %s has been deleted or changed", at, name)
		}
	}
	// A recovery takes its revisions from the ledger, which may only grow.
	data, _, err := objects.Get(ctx, objname.Ledger)
	check(err)
	ledger, err := head.DecodeLedger(data)
	check(err)
	was, err := head.DecodeLedger(first[objname.Ledger])
	if check(err); ledger.Next <= max(was.Next, state.Position().Revision) {
		t.Fatalf("interrupted at request %d: the ledger has gone from %v to %v, and the cluster is at %v", at, was, ledger, state.Position())
	}
	return finished
}
