package watch

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
)

// A rig is a hub on a node. Its tests run in a synctest bubble, so the times that
// they measure are those of the waits that the hub chose, not of the machine.
type rig struct {
	*historytest.Node
	t   *testing.T
	hub *Hub

	shortcuts bool // its clients have them
}

// run runs a test twice: the second time, clients have shortcuts, and the writer mostly offers to deliver.
func run(t *testing.T, sizes historytest.Options, o Options, test func(rig)) {
	for _, shortcuts := range []bool{false, true} {
		t.Run(fmt.Sprint("shortcuts=", shortcuts), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := rig{Node: historytest.Start(t, sizes), t: t, shortcuts: shortcuts}
				r.hub = NewHub(r.History, o)
				if shortcuts {
					r.Notify = func() { r.hub.Notify(r.Revision()%4 != 0) }
				}
				historytest.Background(t, r.hub.Run)
				test(r)
			})
		})
	}
}

// settle lets all that is under way finish.
func settle() {
	time.Sleep(5 * time.Minute)
	synctest.Wait()
}

// A client keeps all that its stream sends.
type client struct {
	*Stream
	rig rig

	mu        sync.Mutex // guards all below
	got       []response
	unsent    []response // wait for a Flush, if it has a shortcut
	lastAt    time.Time
	overtaken bool  // compaction had passed the response that it could not finish
	broken    error // ended the stream
	requests  map[int64]Request
	delay     time.Duration // before it reads each response
	resume    chan struct{} // if not nil, it reads nothing until this is closed
}

// A response is one that a client has read.
type response struct {
	Response
	events []*mvccpb.Event
}

func (r rig) connect() *client {
	c := &client{Stream: r.hub.NewStream(), rig: r, requests: make(map[int64]Request)}
	if r.shortcuts {
		c.Shortcut = c
	}
	historytest.Background(r.t, func(ctx context.Context) {
		defer c.Close()
		err := c.Send(ctx, func(response *Response) error { return c.read(ctx, response) })
		c.mu.Lock()
		defer c.mu.Unlock()
		c.broken = err
	})
	return c
}

func (c *client) read(ctx context.Context, r *Response) error {
	c.mu.Lock()
	delay, resume := c.delay, c.resume
	c.mu.Unlock()
	if resume != nil || delay > 0 {
		c.Flush() // as a transport does before it waits
	}
	if resume != nil {
		select {
		case <-resume:
		case <-ctx.Done():
		}
	}
	if delay > 0 {
		_ = wait.Sleep(ctx, delay)
	}
	got, err := c.decode(ctx, r)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil {
		c.overtaken = errors.Is(err, store.Compacted) && r.firstRevision < c.rig.History.Current().Compacted()
		return err
	}
	if c.unsent = append(c.unsent, got); c.Shortcut == nil {
		c.flush()
	}
	return ctx.Err()
}

// TrySend has room only sometimes, and never for a client that is slow.
func (c *client) TrySend(r *Response) bool {
	runtime.Gosched()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.resume != nil || c.delay > 0 || rand.N(4) == 0 {
		return false
	}
	got, _ := c.decode(c.rig.t.Context(), r)
	c.unsent = append(c.unsent, got)
	return true
}

func (c *client) Flush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.flush()
}

func (c *client) flush() {
	if len(c.unsent) > 0 {
		c.got, c.unsent, c.lastAt = append(c.got, c.unsent...), nil, time.Now()
	}
}

// setReading stops or resumes the client's reading.
func (c *client) setReading(reading bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !reading && c.resume == nil {
		c.resume = make(chan struct{})
	} else if reading && c.resume != nil {
		close(c.resume)
		c.resume = nil
	}
}

func (c *client) setDelay(d time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.delay = d
}

// watch gives r the next id from 1 on, and starts it.
func (c *client) watch(r Request) int64 {
	r.ID = int64(len(c.requests) + 1)
	c.requests[r.ID] = r
	c.must(c.Watch(c.rig.t.Context(), r))
	return r.ID
}

func (c *client) must(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil && !c.overtaken {
		c.rig.t.Fatal(err)
	}
}

func prefix(p string) entry.KeyRange {
	return entry.KeyRange{Start: []byte(p), End: []byte(p + "\xff")}
}

func (c *client) decode(ctx context.Context, r *Response) (response, error) {
	var encoded []byte
	for events := r.Events; len(events) > 0; {
		parts, rest, err := c.AppendEvents(ctx, [][]byte{encoded}, events)
		if err != nil {
			return response{}, err
		}
		encoded, events = slices.Concat(parts...), rest
	}
	length := 0
	for _, e := range r.Events {
		length += e.Len()
	}
	var decoded pb.WatchResponse
	if err := proto.Unmarshal(encoded, &decoded); err != nil || length != len(encoded) {
		c.rig.t.Errorf("events of %d bytes were announced as %d: %v", len(encoded), length, err)
	}
	return response{*r, decoded.Events}, nil
}

// expect waits for all to settle, and compares the responses since it was last
// called with want, in which those with events are given one event at a time.
func (c *client) expect(want ...string) {
	c.rig.t.Helper()
	settle()
	c.mu.Lock()
	defer c.mu.Unlock()
	var got []string
	for _, r := range c.got {
		got = append(got, describe(r)...)
	}
	if c.got = nil; !slices.Equal(got, want) {
		c.rig.t.Fatalf("got  %q\nwant %q", got, want)
	}
}

func describe(r response) (lines []string) {
	switch {
	case r.Created && r.Canceled:
		return []string{fmt.Sprintf("%d refused: %s", r.ID, r.Reason)}
	case r.Created:
		return []string{fmt.Sprintf("%d created at %d", r.ID, r.Revision)}
	case r.CompactRevision != 0:
		return []string{fmt.Sprintf("%d compacted to %d", r.ID, r.CompactRevision)}
	case r.Canceled:
		return []string{fmt.Sprintf("%d canceled", r.ID)}
	case len(r.Events) == 0:
		return []string{fmt.Sprintf("%d progress %d", r.ID, r.Revision)}
	}
	for _, e := range r.events {
		line := fmt.Sprintf("%d %s %s@%d", r.ID, e.Type, e.Kv.Key, e.Kv.ModRevision)
		if e.PrevKv != nil {
			line += fmt.Sprintf(" was @%d", e.PrevKv.ModRevision)
		}
		lines = append(lines, line)
	}
	return lines
}

// owed is the model: every event that r asks for from start on.
func owed(records []entry.Record, r Request, start int64) (events []*mvccpb.Event) {
	for _, record := range records {
		for i := range record.Changes {
			kv := &record.Changes[i]
			if record.Revision < start || !r.Range.Contains(kv.Key) || kv.Deleted() && r.NoDelete || !kv.Deleted() && r.NoPut {
				continue
			}
			e := &mvccpb.Event{Kv: store.Message(kv)}
			if kv.Deleted() {
				e.Type = mvccpb.Event_DELETE
			}
			if r.PrevKV && record.Previous[i] != nil {
				e.PrevKv = store.Message(record.Previous[i])
			}
			events = append(events, e)
		}
	}
	return events
}

// A ledger follows one watch through the responses that its client got.
type ledger struct {
	owed    []*mvccpb.Event
	through int64 // the client has been told that it has all up to here
	ended   bool
}

// verify checks all that the client got against the model. Each watch must have
// had all of its events, unless it was canceled or fairly found compacted.
func (c *client) verify() {
	c.rig.t.Helper()
	if unfinished := c.audit(); len(unfinished) > 0 || c.overtaken {
		c.rig.t.Fatalf("the stream ended with %v, and these watches are still owed something: %+v", c.broken, unfinished)
	}
}

// verifyResuming is verify for a stream that compaction may have overtaken in the middle
// of a response. Its watches are then resumed on another, which owes them the rest.
func (c *client) verifyResuming() {
	c.rig.t.Helper()
	if unfinished := c.audit(); c.overtaken {
		c = c.rig.connect()
		for _, r := range unfinished {
			c.watch(r)
		}
		settle()
	}
	c.verify()
}

// audit checks the responses so far, and returns requests for all that is still owed.
func (c *client) audit() (unfinished []Request) {
	t := c.rig.t
	t.Helper()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.broken != nil && !c.overtaken {
		t.Fatalf("the stream ended: %v", c.broken)
	}
	ledgers := make(map[int64]*ledger)
	for _, r := range c.got {
		switch l, request := ledgers[r.ID], c.requests[r.ID]; {
		case r.Created:
			start := request.Start
			if start == 0 {
				start = r.Revision + 1
			}
			ledgers[r.ID] = &ledger{owed: owed(c.rig.Records(), request, start), through: start - 1}
		case r.ID == NoID:
			for id, l := range ledgers {
				if !l.ended {
					l.advance(t, id, r.Revision)
				}
			}
		case r.Canceled:
			if r.CompactRevision != 0 && (l.through+1 >= r.CompactRevision || r.CompactRevision > c.rig.History.Oldest()) {
				t.Fatalf("watch %d, told of all through %d, was compacted to %d", r.ID, l.through, r.CompactRevision)
			}
			l.ended = true
		case l.ended:
			t.Fatalf("watch %d got %q after its end", r.ID, describe(r))
		default:
			l.receive(t, r, c.rig.CompactedAt)
		}
	}
	for id, r := range c.requests {
		if l := ledgers[id]; l == nil {
			unfinished = append(unfinished, r)
		} else if !l.ended && len(l.owed) > 0 {
			r.Start = l.through + 1
			unfinished = append(unfinished, r)
		}
	}
	return unfinished
}

func (l *ledger) receive(t *testing.T, r response, compactedAt func(int64) bool) {
	for _, got := range r.events {
		if len(l.owed) == 0 {
			t.Fatalf("watch %d got the extra event %v", r.ID, got)
		}
		want := l.owed[0]
		if got.PrevKv == nil && compactedAt(got.Kv.ModRevision) {
			want.PrevKv = nil
		}
		if !proto.Equal(got, want) {
			t.Fatalf("watch %d got %v, want %v", r.ID, got, want)
		}
		l.owed = l.owed[1:]
	}
	l.advance(t, r.ID, r.Revision)
}

// advance also catches a revision whose events are split over two responses.
func (l *ledger) advance(t *testing.T, id, revision int64) {
	if revision < l.through {
		t.Fatalf("watch %d went back from %d to %d", id, l.through, revision)
	}
	if l.through = revision; len(l.owed) > 0 && l.owed[0].Kv.ModRevision <= revision {
		t.Fatalf("watch %d was told of %d before it got %v", id, revision, l.owed[0])
	}
}
