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
	m := joinAlone(t)
	flushed, v, err := m.archive.Restore(t.Context(), nil)
	if err != nil {
		t.Fatal(err)
	}
	value := bytes.Repeat([]byte("confirmed"), 1000)
	_, body := flushed.Decide(store.Proposal{Command: store.Put(&pb.PutRequest{Key: []byte("k"), Value: value})}, flushed.Stamp())
	v.Counter, v.Epoch, v.Released, v.Holder = v.Counter+1, v.Epoch+1, false, head.Member{Name: "gone", Incarnation: 1}
	v.Voters = head.Voters{v.Holder, {Name: "lost", Incarnation: 1}, m.Protocol.Self}
	write := entry.Next(flushed.Position(), v.Epoch, flushed.Stamp(), *body)
	_, err = m.archive.PutHead(t.Context(), v.Head, v.ETag)
	if err := errors.Join(err, m.log.Replace(flushed.Position(), []*entry.Entry{write}), m.log.Close()); err != nil {
		t.Fatal(err)
	}
	r, err := m.join(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	m = r.(*member)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { m.run(ctx) })
	for m.Status().Restoring && wait.Sleep(ctx, tickInterval) == nil {
	}
	said := m.saveLastCopy(ctx, errors.New("damage"))
	if saved, err := os.ReadFile(filepath.Join(m.DataDir, fmt.Sprintf("last-copy-%d.db", write.Revision))); !bytes.Contains(saved, value) {
		t.Errorf("%v, and the node said: %v", err, said)
	}
}
