package load

import (
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/faults/check"
	"github.com/cairn-kv/cairn/test/faults/record"
)

// The checker's model is etcd's semantics as we understand them. Etcd itself
// shows whether we do, so that a violation by Cairn is no false alarm.
func TestEtcdKeepsEveryPromiseThatIsChecked(t *testing.T) {
	if testing.Short() {
		t.Skip("it compiles and runs etcd")
	}
	address, ctx := startEtcd(t), clustertest.Context(t)
	events := clustertest.Client(t, address).Watch(ctx, "/", clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithRev(1))
	size := Small
	size.Writes, size.Reads, size.WritesWithIDs, size.CompactBehind = 300, 150, 0, 3*time.Second
	size.ValueSwaps = 50
	l, err := Start([]string{address}, size)
	if err != nil {
		t.Fatal(err)
	}
	time.Sleep(8 * time.Second) // the length of the run
	err = l.Finish(ctx)
	rec := l.Close()
	t.Log(rec.Summary())
	if err != nil {
		t.Fatal(err)
	}
	dropOvertakenNotices(rec.Watches)
	for _, violation := range check.Run(rec, historyOf(t, events, l.Revision())) {
		t.Error(violation)
	}
}

// dropOvertakenNotices excuses the flaw that the next test shows. Such a notice
// comes before all of a watch's own responses, which queue behind it, and other
// watches of the stream hear it too. Every event is still owed.
func dropOvertakenNotices(watches []*record.Watch) {
	hearers := map[int64]int{}
	for _, w := range watches {
		var last int64
		for _, d := range w.Deliveries {
			if d.Progress > last {
				last = d.Progress
				hearers[last]++
			}
		}
	}
	for _, w := range watches {
		for len(w.Deliveries) > 0 && hearers[w.Deliveries[0].Progress] > 1 {
			w.Deliveries = w.Deliveries[1:]
		}
	}
}

// Etcd queues "created" apart from events and notices. So a notice for a whole
// stream can reach a watch that was created after it, and still has all its
// replay to come. When etcd mends that, this fails, and the excuse above can go.
func TestEtcdLetsANewWatchOvertakeAProgressNotice(t *testing.T) {
	if testing.Short() {
		t.Skip("it compiles and runs etcd")
	}
	const attempts, backlog = 20, 50
	address, ctx := startEtcd(t), clustertest.Context(t)
	client := clustertest.Client(t, address)
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithInitialWindowSize(slowWindowBytes))
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	must(err)
	defer conn.Close()
	for attempt := range attempts {
		stream, err := pb.NewWatchClient(conn).Watch(ctx, waitForReady)
		must(err)
		key := fmt.Sprint(attempt)
		create := func(start int64) {
			request := &pb.WatchCreateRequest{Key: []byte(key), StartRevision: start}
			must(stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}))
		}
		create(0)
		_, err = stream.Recv()
		must(err)
		for range backlog {
			_, err := client.Put(ctx, key, strings.Repeat("x", slowWindowBytes))
			must(err)
		}
		must(stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}))
		create(1)
		for created := false; ; {
			response, err := stream.Recv()
			must(err)
			created = created || response.Created
			if response.WatchId == clientv3.InvalidWatchID && created {
				t.Logf("attempt %d: a watch from revision 1 that has had no event is told of revision %d", attempt+1, response.Header.Revision)
				return
			}
			if response.WatchId == 1 && len(response.Events) > 0 {
				break
			}
		}
	}
	t.Error("every notice came in order")
}

func startEtcd(t *testing.T) (address string) {
	binary, err := exec.Command("go", "-C", "../../etcd", "tool", "-n", "server").Output()
	if err != nil {
		t.Fatal("build etcd:", err)
	}
	dir := t.TempDir()
	address = "unix://" + dir + "/client"
	const peer = "unix://peer:0" // a socket in its working directory
	etcd := exec.Command(strings.TrimSpace(string(binary)), "--unsafe-no-fsync",
		"--listen-client-urls", address, "--advertise-client-urls", address, "--watch-progress-notify-interval", "1s",
		"--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer, "--initial-cluster", "default="+peer)
	etcd.Dir, etcd.SysProcAttr = dir, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := etcd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		etcd.Process.Kill()
		etcd.Wait()
	})
	return address
}

// historyOf takes a watch of everything for the truth, since etcd has no bucket.
func historyOf(t *testing.T, events clientv3.WatchChan, through int64) (history record.History) {
	for int64(len(history))+1 < through {
		response, open := <-events
		if !open {
			t.Fatal("the watch of everything ended")
		}
		for _, event := range response.Events {
			if event.Kv.ModRevision > int64(len(history))+1 {
				history = append(history, record.Commit{Revision: event.Kv.ModRevision})
			}
			commit := &history[len(history)-1]
			commit.Changes, commit.Previous = append(commit.Changes, kvOf(event.Kv)), append(commit.Previous, kvOf(event.PrevKv))
		}
	}
	return history
}
