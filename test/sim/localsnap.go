package sim

import (
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

// A localSnapshot stands for package localsnap's file.
type localSnapshot struct {
	head    head.Version
	state   *store.State
	key     *process // that made the key
	trusted [nodesMax]*process
}

// keepLocalSnapshot replaces the node's snapshot in each outage. Unlike package node it never deletes one,
// so that processes also start from heads and keys that are long out of date.
func (p *process) keepLocalSnapshot() {
	v, outage := p.replica.Outage()
	old := p.node.snapshot
	if !outage || old != nil && old.head.Counter == v.Counter || p.shown == nil || p.shown.Position().Index < v.Tip.Index {
		return
	}
	s := &localSnapshot{head: v, state: p.w.states[v.Tip.Index], key: p.key}
	for i, l := range p.links {
		s.trusted[i] = l.trusted
	}
	p.node.snapshot = s
}

// startOffline starts from the node's snapshot, if that will do and anything is wrong with the bucket.
func (p *process) startOffline(start *protocol.Start, cluster uint64) {
	s := p.node.snapshot
	if s == nil || start.Mark(cluster).Check(&s.head.Head) != nil || p.node.bucketFaults == (bucketFaults{}) {
		return
	}
	_ = p.sleep(p.ctx, p.w.between(ms, p.w.config.BucketTimeout)) // the caller notices if the process has died
	p.node.say("STARTS OFFLINE from %s", describeHead(&s.head))
	start.Head, start.Offline = s.head, true
	p.saved, p.key = s, s.key
	for i, q := range s.trusted {
		p.links[i].trusted, p.links[i].met = q, q != nil
	}
}
