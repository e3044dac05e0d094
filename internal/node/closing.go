package node

import (
	"context"
	"slices"
	"time"
)

// A node that has closed its port may lead for seconds more, while it makes sure that it has no last copy. Key leases
// must not age if every node is stopping, and must go on ageing if some node can still take their renewals. So it keeps asking.

const (
	// servesInterval is well within the time for which one answer lets the leases' clock run.
	servesInterval = 100 * time.Millisecond
	// askedToServeMax bounds the nodes that are asked, since each question takes a connection.
	askedToServeMax = 4
)

// closeToClients comes before the client port closes. It asks the other nodes until ctx ends.
func (m *member) closeToClients(ctx context.Context) {
	m.closed.Store(true)
	m.do(m.replica.StopLeaseClock)
	names := (*calls)(m).Names()
	for _, name := range names[:min(len(names), askedToServeMax)] {
		m.tasks.Go(func() { every(ctx, servesInterval, func() { m.askIfItServes(ctx, name) }) })
	}
}

func (m *member) askIfItServes(ctx context.Context, name string) {
	if !m.Status().Leading {
		return
	}
	asked := time.Now()
	if answer, err := m.transport.Call(ctx, name, []byte{askServes}); err == nil && slices.Equal(answer, []byte{1}) {
		m.do(func() { m.replica.AnotherServed(time.Since(asked)) })
	}
}

// serves is the answer.
func (m *member) serves() bool { return !m.closed.Load() && m.Status().Serves }
