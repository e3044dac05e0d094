package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/admin"
	"github.com/cairn-kv/cairn/internal/bucket/memory"
	"github.com/cairn-kv/cairn/internal/peer"
	"github.com/cairn-kv/cairn/internal/protocol"
	"github.com/cairn-kv/cairn/internal/store"
)

// The keeper may be compacting as its member stops, and the member waits for it.
func TestACallThatOutlivesItsMemberEnds(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	p := &parts{
		Config: Config{Name: "only", DataDir: t.TempDir(), PeerListen: "127.0.0.1:0", Protocol: protocol.DefaultConfig()},
		logger: slog.New(slog.DiscardHandler), bucket: memory.New(time.Now),
		admin: admin.Start(listener, admin.Config{}), clientAddr: listener.Addr(),
	}
	defer p.admin.Close()
	m, err := p.join(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	stopped, stop := context.WithCancel(t.Context())
	stop()
	m.run(stopped)
	if _, err := m.Submit(stopped, store.Proposal{Command: store.Command{Kind: store.KindCompact}}); !errors.Is(err, store.ErrUnknown) {
		t.Errorf("got %v", err)
	}
}

func TestARequestLimitBeyondWhatANodeCanForwardIsRefused(t *testing.T) {
	c := Config{Name: "only", Bucket: "s3://b/p", DataDir: "d", Protocol: protocol.DefaultConfig()}
	if err := c.validate(); err != nil {
		t.Fatal(err)
	}
	if c.API.MaxRequestBytes = peer.FrameBytesMax; c.validate() == nil {
		t.Error("one such request would break the stream to the leader, again at each retry")
	}
}
