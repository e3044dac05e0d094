package node

import (
	"context"
	"time"

	"github.com/cairn-kv/cairn/internal/replication/wire"
	"github.com/cairn-kv/cairn/internal/storage/history"
)

const (
	// listNewsDelay lets news gather. It is short, since a list may move at its second page, and a state is at hand for only so many writes.
	listNewsDelay = 10 * time.Millisecond
	// listNewsMax bounds the messages that wait to be taken in. More are dropped.
	listNewsMax = 64
)

// shareLists tells the other nodes of this one's lists, and takes in their news, until ctx ends.
func (m *member) shareLists(ctx context.Context) {
	for due := (<-chan time.Time)(nil); ; {
		select {
		case <-ctx.Done():
			return
		case told := <-m.listNews:
			m.history.HearOfLists(history.ListNews(*told))
		case <-m.history.HasListNews():
			if due == nil {
				due = time.After(listNewsDelay)
			}
		case <-due:
			due = nil
			if news := wire.Lists(m.history.TakeListNews()); len(news.GoOn)+len(news.Ended) > 0 {
				m.do(func() {
					for name := range m.roster.up {
						(*env)(m).Send(name, &news)
					}
				})
			}
		}
	}
}

// hearOfLists runs in a step.
func (m *member) hearOfLists(told *wire.Lists) {
	select {
	case m.listNews <- told:
	default:
	}
}
