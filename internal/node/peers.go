package node

import (
	"context"
	"maps"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/transport"
	"github.com/cairn-kv/cairn/internal/replication/wire"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
)

// startTransport connects to the other nodes. Each of the transport's callbacks becomes an input of a
// step.
func (m *member) startTransport() {
	c := m.peers
	c.Lookup = func(ctx context.Context, name string) (head.Node, error) {
		record, err := m.archive.ReadNode(ctx, c.Cluster, name)
		if err == nil {
			m.do(func() { m.roster.addRecord(record) })
		}
		return record, err
	}
	c.Hello = func(id transport.Identity) {
		m.do(func() {
			if id.ReusesKey && id != m.roster.others[id.Name] {
				m.requests = append(m.requests, func(ctx context.Context) { m.awaitRecord(ctx, id.Member) })
			}
			m.roster.others[id.Name] = id
			m.applyClusterLimits(m.head.Load()) // so that the limits are right before that node can answer a takeover
		})
	}
	c.Up = func(name string) { m.do(func() { m.roster.up[name] = true; m.replica.PeerUp(name) }) }
	c.Alive = func(name string) { m.do(func() { m.replica.PeerAlive(name) }) }
	c.Sending = func(name string) { m.do(func() { m.replica.PeerSending(name) }) }
	c.KeyRejected = func() { m.do(m.replica.KeyRejected) }
	c.Down = func(name string, refused bool) {
		m.do(func() {
			if refused {
				delete(m.roster.up, name)
			}
			m.replica.PeerDown(name, refused)
		})
	}
	c.Receive = func(from head.Member, frames [][]byte) {
		messages, err := wire.Decode(frames)
		if err != nil {
			m.Logger.Error("dropping messages that cannot be read", "from", from, "error", err)
			return
		}
		m.do(func() {
			for _, msg := range messages {
				if damage, ok := msg.(*wire.Damage); ok {
					m.archive.ReportDamage(damage.Object)
				} else {
					m.replica.Receive(from, msg)
				}
			}
		})
	}
	m.transport = transport.Start(c)
	m.replica.DiagnoseLink = m.transport.Diagnose
}

// A roster is what this node knows of the other nodes. Only the stepper touches it.
type roster struct {
	self     transport.Identity
	others   map[string]transport.Identity // the newest process of each node that has connected
	up       map[string]bool               // the nodes that have been reached, and have not refused a connection since
	records  map[head.Member]head.Node     // of each process, as read when it first connected; its own has only the zone
	newest   map[string]head.Node          // the record that was last read for each other node
	capacity map[head.Member]capacity      // of each process, once its record has been read
}

func newRoster(self transport.Identity, zone string, own capacity) roster {
	return roster{
		self: self, others: map[string]transport.Identity{}, up: map[string]bool{}, newest: map[string]head.Node{},
		records:  map[head.Member]head.Node{self.Member: {Member: self.Member, Zone: zone}},
		capacity: map[head.Member]capacity{self.Member: own},
	}
}

// addRecord notes what a process has published in the bucket.
func (r *roster) addRecord(record head.Node) {
	r.records[record.Member], r.newest[record.Name] = record, record
	if record.MemoryBytes >= memoryBytesMin { // the record of `cairn recover` has no capacity
		r.capacity[record.Member] = capacity{record.MemoryBytes, record.DiskBytes}
	}
}

// members returns etcd's member list: this node, and each other known node that is up or that the head
// names.
func (r *roster) members(h *head.Head, silent []string) []etcdapi.Member {
	listed := map[string]transport.Identity{r.self.Name: r.self}
	voting := map[string]bool{h.Holder.Name: true}
	for _, v := range h.Voters {
		voting[v.Name] = true
	}
	for name, id := range r.others {
		if r.up[name] || voting[name] {
			listed[name] = id
		}
	}
	var members []etcdapi.Member
	for _, name := range slices.Sorted(maps.Keys(listed)) {
		id := listed[name]
		members = append(members, etcdapi.Member{
			ID: etcdapi.MemberID(name), Name: name, PeerURL: "https://" + id.Address, ClientURL: id.ClientURL, Learner: !voting[name],
			Zone: r.records[id.Member].Zone, Silent: slices.Contains(silent, name),
		})
	}
	return members
}
