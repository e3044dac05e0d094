package throttle

import (
	"context"
	"encoding/binary"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/kv/limit"
)

const (
	// tellInterval is how long the other nodes may not know what this one has spent. What they spend meanwhile is a debt like any other.
	tellInterval = 100 * time.Millisecond
	tellTimeout  = time.Second
)

// Peers are the other nodes.
type Peers interface {
	Names() []string
	// TellSpending passes news to a node's Hear, if it can.
	TellSpending(ctx context.Context, name string, news []byte)
}

// Run tells the peers what this node spends, until ctx ends. It sends nothing while no call falls under a rate.
func (t *Throttle) Run(ctx context.Context, peers Peers) {
	var telling sync.WaitGroup
	defer telling.Wait()
	for {
		select {
		case <-t.spent:
		case <-ctx.Done():
			return
		}
		if news := t.news(); len(news) > 0 {
			for _, name := range peers.Names() {
				telling.Go(func() {
					ctx, cancel := context.WithTimeout(ctx, tellTimeout)
					defer cancel()
					peers.TellSpending(ctx, name, news)
				})
			}
		}
		_ = wait.Sleep(ctx, tellInterval)
	}
}

// news is described in docs/reference/formats/peer.md.
func (t *Throttle) news() (news []byte) {
	now := t.now()
	for k, b := range t.Rates().byKey {
		b.mu.Lock()
		if b.hasNews {
			news = append(k.Append(news), byte(k.measure))
			for _, v := range [...]int64{b.bound.Amount, b.untold, int64(min(max(b.paidAt-now, 0)*1000, limit.MillisMax))} {
				news = binary.AppendUvarint(news, uint64(v))
			}
			b.hasNews, b.untold = false, 0
		}
		b.mu.Unlock()
	}
	return news
}

// Hear takes another node's news.
func (t *Throttle) Hear(news []byte) {
	rates, now := t.Rates(), t.now()
	for r := codec.NewReader(news); r.Len() > 0 && r.Err() == nil; {
		b := rates.byKey[key{limit.ReadSubject(&r), limit.Measure(r.Byte())}]
		rate, spent, debtMillis := int64(r.Uvarint()), int64(r.Uvarint()), r.Uvarint()
		if b == nil || r.Err() != nil {
			continue
		}
		b.mu.Lock()
		if b.bound.Amount == rate { // or one of the two has yet to hear of a change
			// A node that has missed some news would take the whole rate from those that have not, so it goes by their debt.
			// The allowance keeps the time that news takes from adding up.
			const allowance = float64(tellInterval/2) / float64(time.Second)
			if b.spend(spent, now, allowance); debtMillis > 0 {
				b.paidAt = max(b.paidAt, now+float64(debtMillis)/1000-allowance)
			}
		}
		b.mu.Unlock()
	}
}
