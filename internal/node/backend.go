package node

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/replica"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
)

// Submit implements etcdapi.Backend.
func (m *member) Submit(ctx context.Context, p store.Proposal) (store.Result, error) {
	began, call := time.Now(), replica.NewWrite(p)
	err := m.await(ctx, call)
	m.admin.ObserveWrite(began, err)
	if err != nil {
		return store.Result{}, err
	}
	return call.Verdict, nil
}

// Sync implements etcdapi.Backend.
func (m *member) Sync(ctx context.Context) error {
	if m.await(ctx, replica.NewRead()) != nil {
		return ctx.Err()
	}
	return nil
}

func (m *member) await(ctx context.Context, call *replica.Call) error {
	m.do(func() { m.replica.Submit(call) })
	select {
	case <-call.Done:
		return nil
	case <-ctx.Done():
	}
	if err := m.Cancel(call); err != nil {
		return fmt.Errorf("%w: %w", err, ctx.Err())
	}
	return nil
}

var _ etcdapi.Batcher = (*member)(nil)

// Start implements etcdapi.Batcher.
func (m *member) Start(calls []*replica.Call) {
	m.doOrGather(callsAreOrdinaryWrites(calls), func() {
		for _, call := range calls {
			m.replica.Submit(call)
		}
	})
}

// Cancel implements etcdapi.Batcher.
func (m *member) Cancel(call *replica.Call) error {
	return m.doAndWaitUntil(time.After(stuckAfter), func() error { return m.replica.Cancel(call) })
}

// OnFinished implements etcdapi.Batcher.
func (m *member) OnFinished(f func(calls []*replica.Call, idle bool)) { m.finished = f }

var _ etcdapi.Sharer = (*member)(nil)

// CallersAreMixed implements etcdapi.Sharer.
func (m *member) CallersAreMixed() bool { return m.mixed.Load() }

// MoveLeader implements etcdapi.Backend.
func (m *member) MoveLeader(ctx context.Context, id uint64) error {
	before := m.Cluster()
	i := slices.IndexFunc(before.Members, func(member etcdapi.Member) bool { return member.ID == id })
	if i < 0 {
		return errors.New("no such member")
	}
	if err := m.doAndWait(func() error { return m.replica.HandOver(before.Members[i].Name) }); err != nil {
		return err
	}
	for wait.Sleep(ctx, tickInterval) == nil {
		switch v := m.view.Load(); {
		case v.status.ReadsOnly: // the leader that it names has stepped down
		case v.cluster.Leader == id:
			return m.Sync(ctx)
		case v.cluster.Leader != 0 && v.cluster.Epoch > before.Epoch:
			return errors.New("another node took over instead")
		}
	}
	return ctx.Err()
}

var _ etcdapi.Peer = (*member)(nil)

func (m *member) PeerKey() ed25519.PrivateKey { return m.peers.Credentials.Key() }

func (m *member) HasPeerWith(key ed25519.PublicKey) bool { return m.transport.HasPeerWith(key) }
