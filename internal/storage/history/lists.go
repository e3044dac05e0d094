package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// A list's next page may go to any node, and a light node gets each page's values from a full one. So a node tells the others
// of the lists that it serves, and they keep the same view, within the limits of views.go. That only saves time.
// See journal/1052-a-list-keeps-its-view.md.

const (
	// listPauseMax is how long the next page of an unfinished list is awaited.
	listPauseMax = 2 * time.Minute
	// tellInterval is how often the others hear that a list goes on.
	tellInterval = 5 * time.Second
	// streamToldAfter spares them the streams that end at once.
	streamToldAfter = 50 * time.Millisecond
	// newsMax bounds the news that waits to be sent, and again the news of revisions that this node has yet to reach.
	newsMax = 256
)

// ListNews names the revisions of lists that go on, and of those that have ended.
type ListNews struct{ GoOn, Ended []int64 }

// listState is a tenure's part in this.
type listState struct {
	awaitedUntil time.Time // is zero unless a list has had more to come
	// ended says that the last news was of a list's end. Others may share the view, so that only makes it the first to give way.
	ended     bool
	toldAt    time.Time
	elsewhere bool // only other nodes have read it lately
}

func (l *listState) awaitNextPage() { l.awaitedUntil, l.ended = time.Now().Add(listPauseMax), false }

// listedViews are states that lists of the present have begun on, in the order of their revisions.
type listedViews struct {
	keptViews
	news  ListNews // to be sent
	ahead []int64  // of lists that go on, and that this node has yet to reach
}

func (l *listedViews) search(revision int64) (int, bool) {
	return slices.BinarySearchFunc(l.keptViews, revision, func(p *past, revision int64) int { return cmp.Compare(p.revision, revision) })
}

func (l *listedViews) find(revision int64) *past {
	if i, found := l.search(revision); found {
		return l.keptViews[i]
	}
	return nil
}

// fit drops the idlest views, an eighth at a time, while they are too many or keep over bytesMax alive.
func (l *listedViews) fit(bytesMax int64) {
	for n := len(l.keptViews); n >= listedViewsMax || n > listedViewsMin && l.unsharedBytes() > bytesMax; n = len(l.keptViews) {
		l.dropIdlest(min(n/8, n-listedViewsMin))
	}
}

// list returns the view of a recent state, which it adds as a first page's unless there is one. The caller holds mu.
func (h *History) list(state *store.State) *past {
	l := &h.listed
	if len(l.keptViews) >= listedViewsMax {
		l.fit(h.roomForViews() / 4)
	}
	i, found := l.search(state.Revision())
	if !found {
		p := &past{revision: state.Revision(), tenure: h.newTenure(state, h.published)}
		p.first, l.keptViews = true, slices.Insert(l.keptViews, i, p)
	}
	return l.keptViews[i]
}

// KeepForNextPage keeps a state for the reader that has just had a page of it, and has more to come.
func (h *History) KeepForNextPage(state *store.State, first bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	revision := state.Revision()
	if revision+1 < h.recent.from || state.UndoneBytes() > 0 || !first && h.useView(revision) != nil || h.kept.use(revision) != nil {
		return
	}
	p := h.list(state)
	p.used, p.elsewhere = time.Now(), false
}

// NotePage follows each page of a list. Its view may then be idle for listPauseMax, and the other nodes keep it too.
func (h *History) NotePage(revision int64, more bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	p := h.listed.find(revision)
	if p == nil {
		p = h.kept.use(revision)
	}
	switch {
	case p == nil:
	case more:
		p.awaitNextPage()
		h.tellOfList(&p.tenure, revision)
	case !p.ended:
		p.toldAt, p.ended = p.awaitedUntil, true // whoever told the others, they await it too
		h.tellOfEnd(&p.tenure, revision)
	}
}

// tellOfList and tellOfEnd need mu.
func (h *History) tellOfList(t *tenure, revision int64) {
	if news := &h.listed.news; time.Since(t.toldAt) >= tellInterval && len(news.GoOn) < newsMax {
		t.toldAt, news.GoOn = time.Now(), append(news.GoOn, revision)
		wait.Wake(h.listNews)
	}
}

func (h *History) tellOfEnd(t *tenure, revision int64) {
	if news := &h.listed.news; !t.toldAt.IsZero() && len(news.Ended) < newsMax {
		t.toldAt, news.Ended = time.Time{}, append(news.Ended, revision)
		wait.Wake(h.listNews)
	}
}

// HasListNews is signalled when there is something for TakeListNews.
func (h *History) HasListNews() <-chan struct{} { return h.listNews }

// TakeListNews returns what the other nodes should be told, which must reach them while its revisions are recent.
func (h *History) TakeListNews() (news ListNews) {
	h.mu.Lock()
	defer h.mu.Unlock()
	news, h.listed.news = h.listed.news, ListNews{}
	return news
}

// HearOfLists takes in another node's news. It may take a millisecond for each list.
func (h *History) HearOfLists(news ListNews) {
	if h.Current() == nil {
		return
	}
	for _, revision := range news.GoOn[:min(len(news.GoOn), newsMax)] {
		h.keepForOthers(revision)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, revision := range news.Ended[:min(len(news.Ended), newsMax)] {
		if p := h.listed.find(revision); p != nil {
			p.ended = true
		}
	}
}

func (h *History) keepForOthers(revision int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch p := h.listed.find(revision); {
	case revision > h.Current().Revision():
		if len(h.listed.ahead) < newsMax {
			h.listed.ahead = append(h.listed.ahead, revision)
		}
	case p != nil:
		elsewhere := p.elsewhere || time.Since(p.used) > tellInterval
		p.use()
		p.elsewhere = elsewhere
		p.awaitNextPage()
	default:
		if state := h.recentState(revision); state != nil {
			p = h.list(state)
			p.elsewhere = true
			p.awaitNextPage()
		}
	}
}

// recentState returns the keys at a revision if they take little work, or nil. The caller holds mu, which it may let go of meanwhile.
func (h *History) recentState(revision int64) *store.State {
	if state := h.newest.at(revision); state != nil {
		return state
	}
	records, after := h.recent.since(revision + 1)
	if len(records) == 0 || store.UndoBytes(records) > builtBytesSmall {
		return nil
	}
	h.mu.Unlock()
	state := after.State().Undo(records)
	if h.mu.Lock(); revision+1 < h.recent.from {
		return nil
	}
	return state
}

// keepAwaitedLists goes through the news that came before its revisions did.
func (h *History) keepAwaitedLists() {
	h.mu.Lock()
	ahead := h.listed.ahead
	h.listed.ahead = nil
	h.mu.Unlock()
	h.HearOfLists(ListNews{GoOn: ahead})
}
