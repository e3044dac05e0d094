package recovery

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/replication/transport"
	"github.com/cairn-kv/cairn/internal/replication/wire"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

const (
	// peerName is the name under which this process joins the peers. It is not a valid name
	// for a node.
	peerName = "_recovery"

	// answerTimeout bounds the wait for answers. It is long enough for a node that has just
	// started to find that it has no leader, and for both ends to look up each other's keys in
	// a slow bucket.
	answerTimeout = 8 * time.Second
	askInterval   = time.Second
	// inboxMax bounds the received messages that are queued. Further ones are dropped, and
	// poll asks for them again.
	inboxMax = 64
)

// A peerClient connects this process to the nodes as a temporary peer. They authenticate it as
// they do each other, by the key that it publishes in a node record. They answer it as they
// would answer a node that is taking over.
type peerClient struct {
	archive   *archive.Archive
	transport *transport.Transport
	record    head.Node
	nodes     []head.Node
	inbox     chan received

	mu        sync.Mutex           // guards refusedAt
	refusedAt map[string]time.Time // when each node's address last refused a connection
}

type received struct {
	from    string
	message protocol.Message
}

func dialPeers(ctx context.Context, a *archive.Archive, cluster uint64, o Options) (*peerClient, error) {
	credentials, err := transport.NewCredentials(o.TLS)
	if err != nil {
		return nil, err
	}
	nodes, err := a.CurrentNodes(ctx, cluster)
	if err != nil {
		return nil, err
	}
	nodes = slices.DeleteFunc(nodes, func(n head.Node) bool { return n.Left || n.Name == peerName })
	listener, err := net.Listen("tcp", cmp.Or(o.Listen, net.JoinHostPort(localHost(nodes), "0")))
	if err != nil {
		return nil, err
	}
	self := transport.Identity{
		Member:  head.Member{Name: peerName, Incarnation: entry.Incarnation(max(rand.Uint64(), 1))},
		Address: cmp.Or(o.Advertise, listener.Addr().String()),
	}
	c := &peerClient{archive: a, nodes: nodes, inbox: make(chan received, inboxMax), refusedAt: map[string]time.Time{}}
	c.record = head.Node{Member: self.Member, PeerAddress: self.Address, PeerKey: credentials.Fingerprint(), Serial: 1, Seen: head.Mark{Cluster: cluster}}
	if err := a.PublishNode(ctx, c.record); err != nil {
		listener.Close()
		return nil, err
	}
	c.transport = transport.Start(transport.Config{
		Self: self, Listener: listener, Cluster: cluster, Credentials: credentials, Logger: o.Logger,
		Lookup:  func(ctx context.Context, name string) (head.Node, error) { return a.ReadNode(ctx, cluster, name) },
		Receive: c.receive, Hello: func(transport.Identity) {}, Up: func(string) {},
		Alive: func(string) {}, Sending: func(string) {}, Down: c.noteDown,
	})
	for _, n := range nodes {
		c.transport.Meet(n.Name, n.PeerAddress)
	}
	return c, nil
}

// localHost returns the address of the interface through which this machine reaches the nodes.
func localHost(nodes []head.Node) string {
	for _, n := range nodes {
		// Dialling by UDP picks a route, and sends nothing.
		if conn, err := net.Dial("udp", n.PeerAddress); err == nil {
			conn.Close()
			return conn.LocalAddr().(*net.UDPAddr).IP.String()
		}
	}
	return "127.0.0.1"
}

// leave tells the nodes that this peer is going away, and closes the transport. It is best
// effort: if it fails, the nodes only keep dialling a peer that is gone.
func (c *peerClient) leave(ctx context.Context) {
	for _, n := range c.nodes {
		c.send(n.Name, &protocol.Leave{})
	}
	c.transport.Close()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), answerTimeout)
	defer cancel()
	c.record.Left = true
	c.record.Serial = c.record.Serial + 1
	_ = c.archive.PublishNode(ctx, c.record)
}

func (c *peerClient) send(to string, message protocol.Message) {
	var batch transport.Batch
	batch.Add(wire.Encode(message)...)
	c.transport.Send(to, &batch)
}

func (c *peerClient) receive(from head.Member, frames [][]byte) {
	messages, _ := wire.Decode(frames) // a message that cannot be decoded counts as no answer
	for _, message := range messages {
		select {
		case c.inbox <- received{from.Name, message}:
		default:
		}
	}
}

func (c *peerClient) noteDown(name string, refused bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if refused {
		c.refusedAt[name] = time.Now()
	}
}

// isDown reports whether the node's address is still refusing connections. A node listens as
// soon as its process starts, so one that is only slow, or still restoring, never does that.
func (c *peerClient) isDown(name string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.refusedAt[name]) < askInterval/2
}

// poll calls ask every askInterval, and passes each received message to handle. It returns
// true when handle does. It returns false after answerTimeout, or once ask finds no node to ask.
func (c *peerClient) poll(ctx context.Context, ask func() (asked bool), handle func(received) (done bool)) (done bool, err error) {
	if !ask() {
		return false, nil
	}
	again := time.Tick(askInterval)
	timeUp := time.After(answerTimeout)
	for {
		select {
		case d := <-c.inbox:
			if handle(d) {
				return true, nil
			}
		case <-again:
			if !ask() {
				return false, nil
			}
		case <-timeUp:
			return false, nil
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
}

// seal asks every node to seal h's epoch, and returns the answers, sorted by name. Learners
// are asked too, because one may have a longer log than any surviving voter.
func (c *peerClient) seal(ctx context.Context, h *head.Head) (answers []answer, err error) {
	first := true // every node gets askInterval to begin listening
	ask := func() (asked bool) {
		for _, n := range c.nodes {
			if slices.ContainsFunc(answers, func(a answer) bool { return a.name == n.Name }) || !first && c.isDown(n.Name) {
				continue
			}
			s := &protocol.Seal{Epoch: h.Epoch, Tip: h.Tip}
			if i := slices.IndexFunc(h.Voters, func(v head.Member) bool { return v.Name == n.Name }); i >= 0 {
				s.Voter = h.Voters[i].Incarnation
			}
			c.send(n.Name, s)
			asked = true
		}
		first = false
		return asked
	}
	_, err = c.poll(ctx, ask, func(d received) bool {
		i, known := slices.BinarySearchFunc(answers, d.from, func(a answer, name string) int { return cmp.Compare(a.name, name) })
		if report, ok := d.message.(*protocol.SealReply); ok && !known {
			answers = slices.Insert(answers, i, answer{d.from, *report})
		}
		return len(answers) >= len(c.nodes)
	})
	return answers, err
}

// fetch downloads the named node's entries after have, up to and including last.
func (c *peerClient) fetch(ctx context.Context, name string, have, last entry.Position) (entries []*entry.Entry, err error) {
	for have != last {
		ask := func() bool {
			c.send(name, &protocol.Fetch{After: have})
			return true
		}
		progressed, err := c.poll(ctx, ask, func(d received) bool {
			before := have
			if fetched, ok := d.message.(*protocol.Fetched); ok {
				for _, e := range fetched.Entries {
					if have != last && e.Follows(have) {
						entries = append(entries, e)
						have = e.Position
					}
				}
			}
			return have != before
		})
		if err != nil {
			return nil, err
		}
		if !progressed {
			return nil, fmt.Errorf("%s has the best log, but stopped sending it at %v: try again", name, have)
		}
	}
	return entries, nil
}
