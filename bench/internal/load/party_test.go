package load

import (
	"bytes"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/bench/internal/trace"
	"github.com/cairn-kv/cairn/bench/internal/wire"
	"github.com/cairn-kv/cairn/bench/internal/workload"
)

// joinParty returns one of two generators, once the store has its key.
func joinParty(t *testing.T, endpoint string, number int, silence time.Duration, w *trace.Writer) *Generator {
	g, err := New(t.Context(), Config{
		Endpoints: []string{endpoint}, Fleet: workload.New(fmt.Sprintf("/g%d/", number), 0.001).WithChurn(),
		AttemptTimeout: time.Hour, Patience: time.Hour, Party: Party{"test", 2, silence}, Trace: w,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(g.Close)
	must(t, g.await("keys never came", func() int64 {
		r, err := g.list(&pb.RangeRequest{Key: g.Party.place().Prefix, RangeEnd: g.Party.place().RangeEnd()})
		g.check(err)
		return int64(number) - r.Count
	}))
	return g
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAMeetingWaitsForAGeneratorThatIsAlive(t *testing.T) {
	endpoint := serve(t)
	first, second := joinParty(t, endpoint, 1, time.Hour, nil), joinParty(t, endpoint, 2, time.Hour, nil)
	for meeting := uint32(1); meeting <= 2; meeting++ {
		var meetings sync.WaitGroup
		meetings.Go(func() {
			if err := first.Meet(); err != nil || second.member.meetings.Load() != meeting {
				t.Errorf("meeting %d ended without the second generator: %v", meeting, err)
			}
		})
		time.Sleep(5 * pollInterval)
		must(t, second.Meet())
		meetings.Wait()
	}
}

func TestAMeetingGoesOnWithoutAGeneratorThatHasEndedOrNeverCame(t *testing.T) {
	endpoint := serve(t)
	first := joinParty(t, endpoint, 1, 100*time.Millisecond, nil)
	must(t, first.Meet())
	joinParty(t, endpoint, 2, time.Hour, nil).Close()
	must(t, first.Meet())
}

// A withholder passes on no event.
type withholder struct {
	grpc.ServerStream
	events *atomic.Int64
}

func (s withholder) SendMsg(m any) error {
	var r pb.WatchResponse
	if err := proto.Unmarshal(bytes.Join(m.(wire.Encoded), nil), &r); err != nil || len(r.Events) > 0 {
		s.events.Add(int64(len(r.Events)))
		return err
	}
	return s.ServerStream.SendMsg(m)
}

func TestAWatcherThatAnotherGeneratorCompactedResumesAndItsLossIsCounted(t *testing.T) {
	var withheld atomic.Int64
	first := make(chan grpc.ServerStream, 1)
	var once sync.Once
	endpoint := serve(t, grpc.StreamInterceptor(func(server any, s grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
		once.Do(func() { first <- s; s = withholder{s, &withheld} })
		return handle(server, s)
	}))
	path := filepath.Join(t.TempDir(), "trace")
	w, err := trace.Create(path)
	must(t, err)
	g := joinParty(t, endpoint, 1, 100*time.Hour, w)
	must(t, g.Fill())
	must(t, g.Watch([]workload.Watch{{Span: g.Fleet.All()}}, 1))
	const writes = 50
	flooded := make(chan error)
	go func() { flooded <- g.Flood(writes) }()
	must(t, g.await("writes never came", func() int64 { return int64(g.Fleet.Keys()) + 2*writes - g.Confirmed() - withheld.Load() }))
	must(t, (<-first).SendMsg(&pb.WatchResponse{WatchId: 1, Canceled: true, CompactRevision: g.Revision()}))
	must(t, <-flooded)
	must(t, g.Audit())
	if watches, events := g.LostToCompaction(); watches != 1 || events != writes {
		t.Errorf("%d watches were cancelled and %d events passed over, want 1 and %d", watches, events, writes)
	}

	g.Close()
	must(t, w.Close())
	f, err := trace.Read(path)
	must(t, err)
	var all trace.Second
	for _, second := range f.Seconds {
		all.Add(second)
	}
	if all.Confirm.Count() != g.Fleet.Keys()+writes || all.LastWatcher.Count() != writes || all.Unfinished != 0 {
		t.Errorf("the trace has %d writes, %d with watchers and %d unfinished", all.Confirm.Count(), all.LastWatcher.Count(), all.Unfinished)
	}
}
