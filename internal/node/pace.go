package node

import (
	"context"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/process/pace"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

// A pacer has a leader whose machine is starved hand over to a voter whose machine is not.
type pacer struct {
	mu    sync.Mutex // guards judge
	judge pace.Judge
}

func (m *member) readPace() (pace.Reading, error) {
	if read := m.Host.readPace; read != nil {
		return read()
	}
	return pace.Read()
}

func (m *member) watchPace(ctx context.Context) {
	var committed entry.Index
	every(ctx, pace.Interval, func() {
		s, before := m.Status(), committed
		if committed = s.Committed; s.Leading && committed != before {
			m.judgePace(ctx, s.Followers)
		}
	})
}

func (m *member) judgePace(ctx context.Context, followers []protocol.FollowerStatus) {
	own, err := m.readPace()
	if err != nil {
		return
	}
	m.pacer.mu.Lock()
	defer m.pacer.mu.Unlock()
	v, found := m.pacer.judge.Look(own, func() map[string]pace.Reading { return m.askPaces(ctx, followers) })
	if found && m.doAndWait(func() error { return m.replica.HandOver(v.Successor) }) == nil {
		m.pacer.judge.HandedOver(own.At)
		m.logger.Warn("handing over, since this node is starved of processor time and another is not",
			"percent_got", int(100*v.Own.Share), "successor", v.Successor, "its_percent", int(100*v.Theirs.Share))
	}
}

// successorLagMax is less than a handover allows. A voter that is behind is short of work, and so would look the quickest.
const successorLagMax = 200 * time.Millisecond

// askPaces returns the readings of the voters that keep up, and answer promptly.
func (m *member) askPaces(ctx context.Context, followers []protocol.FollowerStatus) map[string]pace.Reading {
	ctx, cancel := context.WithTimeout(ctx, pace.Interval)
	defer cancel()
	readings := map[string]pace.Reading{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, f := range followers {
		if !f.Live || f.Standing != protocol.Voting || f.Lag >= successorLagMax {
			continue
		}
		asking.Go(func() {
			answer, _ := m.transport.Call(ctx, f.Name, []byte{askPace})
			if r, err := pace.Decode(answer); err == nil {
				mu.Lock()
				defer mu.Unlock()
				readings[f.Name] = r
			}
		})
	}
	asking.Wait()
	return readings
}

// ownPace answers askPaces.
func (m *member) ownPace() []byte {
	r, err := m.readPace()
	if err != nil {
		return nil
	}
	s := m.Status()
	m.pacer.mu.Lock()
	defer m.pacer.mu.Unlock()
	r.Declines = m.pacer.judge.Declines(r.At) || !s.Ready || m.view.Load().limits.TooSmall || m.stopping.Load()
	return r.Encode()
}
