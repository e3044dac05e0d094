package etcdapi_test

import (
	"context"
	"errors"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

type trailingMirror struct {
	*apitest.Node
	unproved error
}

func (trailingMirror) Sync(context.Context) error           { return store.ErrReadOnly }
func (trailingMirror) Refresh(context.Context) error        { return nil }
func (m trailingMirror) AwaitPresent(context.Context) error { return m.unproved }

func TestAReadOnlyNodeCallsARevisionForeignOnlyIfItsClusterCannotHaveIt(t *testing.T) {
	behind := errors.New("the bucket is behind")
	for _, c := range []struct {
		ahead     int64
		unproved  error
		compacted bool
	}{{2e6, behind, false}, {2e6, nil, true}, {entry.JumpMin, behind, true}} {
		n := apitest.NewNode(t)
		must(n.Submit(t.Context(), store.Proposal{Command: store.Command{Kind: store.KindJump, Revision: entry.JumpMin}}))
		_, address := n.Serve(t, trailingMirror{n, c.unproved}, etcdapi.Options{})
		client := must(clientv3.New(clientv3.Config{Endpoints: []string{address}, Logger: zap.NewNop()}))
		defer client.Close()
		r := <-client.Watch(t.Context(), "k", clientv3.WithRev(entry.JumpMin+c.ahead))
		if r.Err() == nil || (r.CompactRevision != 0) != c.compacted {
			t.Errorf("%+v: the watch got %v", c, r.Err())
		}
	}
}
