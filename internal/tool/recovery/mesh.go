package recovery

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/replication/transport"
	"github.com/cairn-kv/cairn/internal/replication/wire"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

const (
	// answerTimeout is long enough for a node that has only just started to find
	// that it has no leader, and for both ends to check keys in a slow bucket.
	answerTimeout = 8 * time.Second
	askInterval   = time.Second
	// inboxMax bounds the messages that wait. More are dropped, and asked for again.
	inboxMax = 64
)

// A peerClient is this process as a passing peer of the nodes. They trust it as they
// do each other, for the key that it published in the bucket, and answer it as
// they would a node that is taking over.
type peerClient struct {
	archive   *archive.Archive
	transport *transport.Transport
	record    head.Node
	nodes     []head.Node
	inbox     chan received
}

type received struct {
	from    string
	message protocol.Message
}

func dialPeers(ctx context.Context, a *archive.Archive, cluster uint64, o Options) (*peerClient, error) {
	credentials, err := transport.NewCredentials(o.TLS, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	nodes, err := nodesToAsk(ctx, a, cluster)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", cmp.Or(o.Listen, net.JoinHostPort(localHost(nodes), "0")))
	if err != nil {
		return nil, err
	}
	self := transport.Identity{
		Member:  head.Member{Name: head.Visitor, Incarnation: entry.Incarnation(max(rand.Uint64(), 1))},
		Address: cmp.Or(o.Advertise, listener.Addr().String()),
	}
	m := &peerClient{archive: a, nodes: nodes, inbox: make(chan received, inboxMax)}
	m.record = head.Node{Member: self.Member, PeerAddress: self.Address, PeerKey: credentials.Fingerprint(), Serial: 1, Seen: head.Mark{Cluster: cluster}}
	if err := a.PublishNode(ctx, m.record); err != nil {
		listener.Close()
		return nil, err
	}
	m.transport = transport.Start(transport.Config{
		Self: self, Listener: listener, Cluster: cluster, Credentials: credentials, Logger: o.Logger,
		Lookup:  func(ctx context.Context, name string) (head.Node, error) { return a.ReadNode(ctx, cluster, name) },
		Receive: m.receive, Hello: func(transport.Identity) {}, Up: func(string) {},
		Alive: func(string) {}, Sending: func(string) {}, Down: func(string, bool) {},
	})
	for _, n := range nodes {
		m.transport.Meet(n.Name, n.PeerAddress)
	}
	return m, nil
}

// nodesToAsk returns the records of the nodes that have not left.
func nodesToAsk(ctx context.Context, a *archive.Archive, cluster uint64) ([]head.Node, error) {
	nodes, err := a.CurrentNodes(ctx, cluster)
	return slices.DeleteFunc(nodes, func(n head.Node) bool { return n.Left || n.Name == head.Visitor }), err
}

// localHost returns this machine's address on its route to the nodes.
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

// leave is a courtesy: if it fails, nodes merely go on dialling a peer that is gone.
func (m *peerClient) leave(ctx context.Context) {
	for _, n := range m.nodes {
		m.send(n.Name, &protocol.Leave{})
	}
	m.transport.Close()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), answerTimeout)
	defer cancel()
	m.record.Left, m.record.Serial = true, m.record.Serial+1
	_ = m.archive.PublishNode(ctx, m.record)
}

func (m *peerClient) send(to string, message protocol.Message) {
	var batch transport.Batch
	batch.Add(wire.Encode(message)...)
	m.transport.Send(to, &batch)
}

func (m *peerClient) receive(from head.Member, frames [][]byte) {
	messages, _ := wire.Decode(frames) // what cannot be read is no answer
	for _, message := range messages {
		select {
		case m.inbox <- received{from.Name, message}:
		default:
		}
	}
}

// poll keeps calling ask, and passing what arrives to hear, until that is
// content or the time is up.
func (m *peerClient) poll(ctx context.Context, ask func(), hear func(received) (content bool)) (content bool, err error) {
	ask()
	for again, timeUp := time.Tick(askInterval), time.After(answerTimeout); ; {
		select {
		case d := <-m.inbox:
			if hear(d) {
				return true, nil
			}
		case <-again:
			ask()
		case <-timeUp:
			return false, nil
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
}

// seal returns the answers of the nodes that have sealed h's epoch. Learners are
// asked too: one may have more than any voter that is left.
func (m *peerClient) seal(ctx context.Context, h *head.Head) (answers []answer, err error) {
	ask := func() {
		for _, n := range m.nodes {
			s := &protocol.Seal{Epoch: h.Epoch, Tip: h.Tip}
			if i := slices.IndexFunc(h.Voters, func(v head.Member) bool { return v.Name == n.Name }); i >= 0 {
				s.Voter = h.Voters[i].Incarnation
			}
			m.send(n.Name, s)
		}
	}
	_, err = m.poll(ctx, ask, func(d received) bool {
		i, known := slices.BinarySearchFunc(answers, d.from, func(a answer, name string) int { return cmp.Compare(a.name, name) })
		if report, ok := d.message.(*protocol.SealReply); ok && !known {
			answers = slices.Insert(answers, i, answer{d.from, *report})
		}
		return len(answers) >= len(m.nodes)
	})
	return answers, err
}

// fetch returns a node's entries after have, through last.
func (m *peerClient) fetch(ctx context.Context, name string, have, last entry.Position) (entries []*entry.Entry, err error) {
	for have != last {
		ask := func() { m.send(name, &protocol.Fetch{After: have}) }
		progressed, err := m.poll(ctx, ask, func(d received) bool {
			before := have
			if fetched, ok := d.message.(*protocol.Fetched); ok {
				for _, e := range fetched.Entries {
					if have != last && e.Follows(have) {
						entries, have = append(entries, e), e.Position
					}
				}
			}
			return have != before
		})
		if err != nil {
			return nil, err
		}
		if !progressed {
			return nil, fmt.Errorf("%s stopped sending its log at %v: try again", name, have)
		}
	}
	return entries, nil
}
