package node

import (
	"context"
	"time"

	"github.com/cairn-kv/cairn/internal/replication/wire"
	"github.com/cairn-kv/cairn/internal/storage/history"
)

const (
	// listNewsInterval is short, since a list may move at its second page, and a state is at hand for only so many writes.
	listNewsInterval = 20 * time.Millisecond
	// listNewsMax bounds the messages that wait to be taken in. More are dropped.
	listNewsMax = 64
)

// shareLists tells the other nodes of this one's lists, and takes in their news, until ctx ends.
func (m *member) shareLists(ctx context.Context) {
	for ticks := time.Tick(listNewsInterval); ; {
		select {
		case <-ctx.Done():
			return
		case told := <-m.listNews:
			m.history.HearOfLists(history.ListNews(*told))
		case <-ticks:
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
