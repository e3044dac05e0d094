package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// The leader has confirmed the write with this node's help, and has died before it could say so.
func TestALastCopyHasTheWritesThatItsNodeHasNotShown(t *testing.T) {
	value := bytes.Repeat([]byte("confirmed"), 1000)
	if saved, err := os.ReadFile(lastCopyOfLog(t, 1, 1, value)); !bytes.Contains(saved, value) {
		t.Errorf("it lacks the write: %v", err)
	}
}

func numberOf(path string) (n uint64) {
	_, _ = fmt.Sscanf(filepath.Base(path), "last-copy-%d.db", &n) // any other name ranks lowest
	return n
}

func TestADeposedLeadersLastCopyHasALowerNumberThanItsSuccessors(t *testing.T) {
	deposed, lagging, successor := lastCopyOfLog(t, 1, 60, nil), lastCopyOfLog(t, 2, 5, nil), lastCopyOfLog(t, 2, 10, nil)
	if numberOf(deposed) >= numberOf(lagging) || numberOf(lagging) >= numberOf(successor) {
		t.Error("out of order:", deposed, lagging, successor)
	}
}

func TestALaggingNodesLastCopyHasALowerNumberThanOneOfAnEarlierRelease(t *testing.T) {
	if lagging := lastCopyOfLog(t, 1, 5, nil, head.Node{Member: head.Member{Name: "lost", Incarnation: 1}}); numberOf(lagging) >= numberOf("last-copy-31.db") {
		t.Error(lagging, "outranks it")
	}
}

// lastCopyOfLog returns the file that a node saves whose log has writes that it has not shown, after so many takeovers.
func lastCopyOfLog(t *testing.T, takeovers entry.Epoch, writes int, value []byte, met ...head.Node) string {
	m := joinAlone(t)
	flushed, v, err := m.archive.Restore(t.Context(), nil)
	if err != nil {
		t.Fatal(err)
	}
	v.Counter, v.Epoch, v.Released, v.Holder = v.Counter+1, v.Epoch+takeovers, false, head.Member{Name: "gone", Incarnation: 1}
	v.Voters = head.Voters{v.Holder, {Name: "lost", Incarnation: 1}, m.Protocol.Self}
	var log []*entry.Entry
	for state := flushed; len(log) < writes; {
		_, body := state.Decide(store.Proposal{Command: store.Put(&pb.PutRequest{Key: []byte("k"), Value: value})}, state.Stamp())
		log = append(log, entry.Next(state.Position(), v.Epoch, state.Stamp(), *body))
		state, _ = state.Apply(log[len(log)-1])
	}
	_, err = m.archive.PutHead(t.Context(), v.Head, v.ETag)
	if err := errors.Join(err, m.log.Replace(flushed.Position(), log), m.log.Close()); err != nil {
		t.Fatal(err)
	}
	r, err := m.join(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	m = r.(*member)
	for _, record := range met {
		m.roster.addRecord(record)
	}
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { m.run(ctx) })
	for m.Status().Restoring && wait.Sleep(ctx, tickInterval) == nil {
	}
	said := m.saveLastCopy(ctx, errors.New("damage"))
	saved, _ := filepath.Glob(filepath.Join(m.DataDir, "last-copy-*.db"))
	if len(saved) != 1 {
		t.Fatal(said)
	}
	return saved[0]
}
