package frontend

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/internal/base/incoming"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

// Views change when a node is in trouble. If each change woke a goroutine for every client, those would keep a slow node
// from its peers, and so cause the next change. So a few goroutines go round the subscribers, and write to each the view that is
// newest at that moment. One that has been undone by then is never sent. See journal/761-a-crowd-on-starved-nodes.md.

// subscribersPerSender are a few milliseconds of writing, which is worth a goroutine.
const subscribersPerSender = 256

// views keeps the newest view of the cluster.
type views struct {
	get  func() (_ *extension.View, changed <-chan struct{})
	news chan struct{} // is signaled when newest is replaced

	tickets *ticketOffice

	mu     sync.Mutex // orders the calls of get and the stores to newest, so that no subscriber goes back to an older view
	newest atomic.Pointer[encodedView]
}

type encodedView struct {
	view    extension.View
	message *wrapperspb.StringValue
	bytes   []byte
	changed <-chan struct{}
}

func (v *views) refresh() *encodedView {
	v.mu.Lock()
	defer v.mu.Unlock()
	view, changed := v.get()
	old, message := v.newest.Load(), view.Encode()
	if old == nil || old.changed != changed || old.message.Value != message.Value {
		bytes, _ := proto.Marshal(message) // JSON is valid UTF-8
		v.newest.Store(&encodedView{*view, message, bytes, changed})
		wait.Wake(v.news)
	}
	return v.newest.Load()
}

// current is a refresh that costs nothing unless the cluster has changed. It must not be the first.
func (v *views) current() *encodedView {
	select {
	case <-v.newest.Load().changed:
		return v.refresh()
	default:
		return v.newest.Load()
	}
}

var errMisdirected = status.Error(codes.Unavailable, "cairn: a balancer has brought a call that is meant for another cluster")

// checkAddressee turns away a call that is meant for another history. It takes the ticket of a write's sole copy.
func (v *views) checkAddressee(ctx context.Context) error {
	to, named := extension.AddresseeOf(ctx)
	if !named {
		return nil
	}
	var own *extension.View
	if v.newest.Load() != nil {
		own = &v.current().view
	}
	if own == nil || !own.SharesHistoryWith(to) {
		own = &v.refresh().view
	}
	if !own.SharesHistoryWith(to) {
		return errMisdirected
	}
	if tickets := incoming.Values(ctx, extension.TicketKey); len(tickets) > 0 {
		return v.tickets.take(extension.ParseTicket(tickets[0]))
	}
	return nil
}

// A subscriber is a client that follows the cluster.
type subscriber struct {
	call *grpcserver.Call
	book string
	wake chan struct{} // has its own goroutine send the newest view, for which that can wait

	mu   sync.Mutex // is held to send, and guards sent
	sent string     // the last view, without Receiving
}

// offer sees to it that c gets the newest view, and does not wait.
func (c *subscriber) offer(v *views) {
	if !c.mu.TryLock() {
		wait.Wake(c.wake)
		return
	}
	defer c.mu.Unlock()
	newest := v.current()
	if c.sent == newest.message.Value || c.sent == "" { // the first is its own goroutine's to send
		return
	}
	if written := c.call.TryWrite(newest.bytes); written {
		c.sent = newest.message.Value
		c.call.Flush()
	} else {
		wait.Wake(c.wake)
	}
}

// send sends the newest view, unless that says nothing new.
func (c *subscriber) send(v *views, receiving bool) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	newest := v.refresh()
	message := newest.message
	if first := c.sent == ""; first || receiving {
		marked := newest.view
		if marked.Receiving = receiving; first {
			marked.Book = c.book
		}
		message = marked.Encode()
	} else if c.sent == message.Value {
		return nil
	}
	c.sent = newest.message.Value
	return c.call.SendMsg(message)
}

// sendViews tells the subscribers of each change, until Stop. It leaves half of the processors to other work.
func (s *Frontend) sendViews() {
	for changed := (<-chan struct{})(nil); ; changed = s.views.newest.Load().changed {
		select {
		case <-changed:
			s.views.refresh()
		case <-s.views.news:
			s.offerToAll(max(1, runtime.GOMAXPROCS(0)/2))
		case <-s.running.Done():
			return
		}
	}
}

func (s *Frontend) offerToAll(sendersMax int) {
	var all []*subscriber
	for c := range s.subscribers.Range {
		all = append(all, c.(*subscriber))
	}
	var senders sync.WaitGroup
	for share := range slices.Chunk(all, max(subscribersPerSender, len(all)/sendersMax+1)) {
		senders.Go(func() {
			for _, c := range share {
				c.offer(&s.views)
			}
		})
	}
	senders.Wait()
}
