package load

import (
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/faults/check"
	"github.com/cairn-kv/cairn/test/faults/record"
)

// The checker's model is etcd's semantics as we understand them. Etcd itself
// shows whether we do, so that a violation by Cairn is no false alarm.
func TestEtcdKeepsEveryPromiseThatIsChecked(t *testing.T) {
	address, ctx := startEtcd(t), clustertest.Context(t)
	events := clustertest.Client(t, address).Watch(ctx, "/", clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithRev(1))
	size := Small
	size.Writes, size.Reads, size.WritesWithIDs, size.CompactBehind = 300, 150, 0, 3*time.Second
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
	for _, violation := range check.Run(rec, historyOf(t, events, l.Revision())) {
		t.Error(violation)
	}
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
