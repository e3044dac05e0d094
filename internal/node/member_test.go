package node

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/replication/transport"
)

// The maintainer may be compacting as its member stops, and the member waits for the maintainer to end.
func TestACallThatOutlivesItsMemberEnds(t *testing.T) {
	n := &Node{config: Config{
		Name: "only", Bucket: memory.New(time.Now), DataDir: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
		ClientListen: "127.0.0.1:0", PeerListen: "127.0.0.1:0", HTTPListen: "127.0.0.1:0",
		MemoryBytes: fullSizeBytes, Protocol: protocol.DefaultConfig(),
	}}
	n.config.setDefaults()
	if err := n.startAdmin(); err != nil {
		t.Fatal(err)
	}
	defer n.stopAdmin()
	l, err := n.bind()
	if err != nil {
		t.Fatal(err)
	}
	defer l.close()
	p := n.newDeps(nil)
	if p.accounts, err = p.openAccounts(); err != nil {
		t.Fatal(err)
	}
	m, err := p.join(t.Context(), l.peers)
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
	c := Config{Name: "only", Bucket: memory.New(time.Now), MemoryBytes: fullSizeBytes, DataDir: "d", Protocol: protocol.DefaultConfig()}
	if err := c.validate(); err != nil {
		t.Fatal(err)
	}
	if c.API.MaxRequestBytes = transport.FrameBytesMax; c.validate() == nil {
		t.Error("one such request would break the stream to the leader, again at each retry")
	}
}
