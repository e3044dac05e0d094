package node

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/cairn-kv/cairn/internal/process/pace"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

func TestAStarvedLeaderHandsOverToTheOneVoterThatIsNot(t *testing.T) {
	t.Parallel()
	bucket, logger := "file://"+t.TempDir(), slog.New(slog.DiscardHandler)
	if _, _, err := Init(t.Context(), bucket, nil, logger); err != nil {
		t.Fatal(err)
	}
	var (
		running  sync.WaitGroup
		statuses [3]atomic.Pointer[func() protocol.Status]
		quick    atomic.Int64 // one more than the node
	)
	ctx, stop := context.WithCancelCause(context.Background())
	defer running.Wait()
	defer stop(ErrKilled)
	addresses := make(chan net.Addr, len(statuses))
	for i := range statuses {
		c := DefaultConfig()
		c.Name, c.Bucket, c.DataDir, c.MemoryBytes = string(rune('a'+i)), bucket, t.TempDir(), 512<<20
		c.ClientListen, c.PeerListen, c.HTTPListen = "127.0.0.1:0", "127.0.0.1:0", "127.0.0.1:0"
		c.Protocol.LeaderTimeout = 10 * time.Second
		c.Host.Listening = func(clients, _ net.Addr) { addresses <- clients }
		c.Host.Serving = func(status func() protocol.Status) { statuses[i].Store(&status) }
		var readings atomic.Int64
		c.Host.readPace = func() (pace.Reading, error) {
			at := time.Duration(readings.Add(1)) * time.Second
			r := pace.Reading{At: at, Ran: at, Waited: 2 * at, MilliCores: 8000, Place: uint64(i)}
			if quick.Load() == int64(i)+1 {
				r.Waited = 0
			}
			return r, nil
		}
		running.Go(func() {
			if err := Run(ctx, c, logger); ctx.Err() == nil {
				t.Error(err)
			}
		})
	}
	conn, err := grpc.NewClient((<-addresses).String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	leads := func(i int64) bool {
		status := statuses[i].Load()
		return status != nil && (*status)().Leading
	}
	for began := time.Now(); quick.Load() == 0 || !leads(quick.Load()-1); {
		if t.Failed() || time.Since(began) > 5*time.Minute {
			t.Fatal("it has not handed over")
		}
		_, _ = pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: []byte("k")}) // only a leader that takes writes looks
		for i := range int64(len(statuses)) {
			if leads(i) {
				quick.CompareAndSwap(0, (i+1)%int64(len(statuses))+1)
			}
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func TestAVoterThatTrailsIsNotAskedForItsPace(t *testing.T) {
	var m member
	m.transport, _ = streamBetween(t)
	answers := func(lag time.Duration) bool {
		return len(m.askPaces(t.Context(), []protocol.FollowerStatus{{Name: "to", Live: true, Standing: protocol.Voting, Lag: lag}})) > 0
	}
	for began := time.Now(); !answers(successorLagMax - 1); { // it has only a second for each try
		if time.Since(began) > time.Minute {
			t.Fatal("one that keeps up is not")
		}
	}
	if answers(successorLagMax) {
		t.Error("it is")
	}
}
