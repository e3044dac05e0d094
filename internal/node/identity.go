package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/transport"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/identity"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

const (
	// operatorPollInterval is how soon a waiting node notices `cairn init` or `cairn adopt`.
	operatorPollInterval = time.Second
	// identityCheckLeases is how many lease lengths lie between a leader's looks at the identity. Each is two gets and a list.
	identityCheckLeases = 3
)

// awaitInit returns once the bucket no longer says that it has no head.
func (p *deps) awaitInit(ctx context.Context) error {
	advice := fmt.Errorf("%w. If the cluster is new, run `cairn init --bucket URL` once with this node's URL, and this node starts by itself", archive.ErrNoCluster)
	return p.awaitOperator(ctx, advice, func() bool {
		v, err := p.archive.CurrentHead(ctx)
		return err != nil || v.Counter != 0
	})
}

// errMoved has a node start over, and so wait like any other at an original that was closed.
var errMoved = fmt.Errorf("%w, or by a move to another bucket", errSuperseded)

// screenHead keeps a closed head from the replica, and one of another home. Without that head's ETag no put of this process can land.
func (e *env) screenHead(v head.Version, err error) (head.Version, error) {
	if err == nil && v.Moved != (head.Move{}) {
		if loss := e.head.Load().Mark().Check(&v.Head); loss != nil { // it has been copied here, and the node must halt with its keys
			return head.Version{}, fmt.Errorf("%w. It is that of an original which `cairn adopt` has closed, so first turn off any job that still copies from there", loss)
		}
		e.end(errMoved)
		return head.Version{}, identity.ErrMoved
	}
	if err == nil {
		err = (*member)(e).refuseStranger(e.running, &v.Head)
	}
	return v, err
}

func (r *reach) Endpoint() string { return bucket.Endpoint(r.Bucket) }

// admit is identity.Admit for a node whose disk has those marks.
func (p *deps) admit(ctx context.Context, before *head.Head, marks []head.Mark) (uint64, error) {
	var disk identity.Disk
	if slices.ContainsFunc(marks, func(k head.Mark) bool { return k.Cluster == before.Cluster }) {
		disk = identity.Disk{Node: p.Name, RanElsewhere: func() bool { return p.ranInAnotherStore(ctx, before.Cluster) }}
	}
	return identity.Admit(ctx, p.archive, before, disk, p.greet)
}

// greet is an identity.Greeting. A node of any release answers a call only once it has read the caller's key in its own bucket.
// The key is published under the one name that counts as no node's, so this node's own record stays as it is.
func (p *deps) greet(ctx context.Context, running head.Node) bool {
	credentials, err := transport.NewCredentials(p.PeerTLS, p.logger)
	if err != nil {
		return false
	}
	cluster, self := running.Seen.Cluster, head.Member{Name: head.Visitor, Incarnation: entry.Incarnation(randomID())}
	err = p.archive.PutNode(ctx, head.Node{Member: self, PeerKey: credentials.Fingerprint(), Seen: head.Mark{Cluster: cluster}, Left: true})
	defer p.bucket.Delete(ctx, objname.Node(cluster, self.Name)) // one that stays does no harm
	if err == nil {
		lookup := func(context.Context, string) (head.Node, error) { return running, nil }
		caller := transport.Config{Self: transport.Identity{Member: self}, Cluster: cluster, Credentials: credentials, Keys: p.keys, Lookup: lookup}
		_, err = transport.CallOnce(ctx, caller, transport.Acquaintance{Identity: transport.Identity{Member: running.Member, Address: running.PeerAddress}}, nil)
	}
	if err != nil {
		p.logger.Debug("the leader has not shown that this endpoint leads to its store", "error", err)
	}
	return err == nil
}

// awaitAdoption returns once the bucket no longer says that it is a copy with the head v.
func (p *deps) awaitAdoption(ctx context.Context, v head.Version, marks []head.Mark, cause error) error {
	advice := fmt.Errorf("%w. Check --bucket. If the cluster has moved here, or was put back from a backup, and runs nowhere else, "+
		"run `cairn adopt --bucket URL` once, and this node starts by itself. For a second cluster with the same data, use `cairn restore`", cause)
	return p.awaitOperator(ctx, advice, func() bool {
		// If the head is found lost meanwhile, this node must save its log like the others.
		now, err := p.archive.CheckedHead(ctx)
		if err != nil || now.Cluster != v.Cluster {
			return true
		}
		_, err = p.admit(ctx, &v.Head, marks)
		return !errors.Is(err, identity.ErrCopy)
	})
}

func (p *deps) awaitOperator(ctx context.Context, advice error, changed func() bool) error {
	p.logger.Info("waiting for an operator", "bucket", p.Bucket) // anyone is shown the advice, so it leaves the URL out
	p.admin.Await(advice.Error())
	for {
		if err := wait.Sleep(ctx, operatorPollInterval); err != nil {
			return err
		}
		if changed() {
			p.admin.Await("")
			return nil
		}
	}
}

// keepIdentity has the leader write the cluster's identity again if its objects were deleted or rewritten
// in place, as when a bucket is encrypted anew. Otherwise no node could start until the cluster had stopped.
//
// A leader whose endpoint has just begun to lead to a copy sees the same. So it first waits
// until its lease has been renewed since, which takes the cluster's newest head.
func (p *deps) keepIdentity(ctx context.Context, r role) {
	var admitting sync.WaitGroup
	defer admitting.Wait()
	admitting.Go(func() { p.admitApplicants(ctx, r) })
	var brokenAt uint64 // the head's counter when the last look failed, or 0
	var complete bool   // the identity has all that this release adds to one
	every(ctx, identityCheckLeases*p.Protocol.Lease, func() {
		before := r.Status()
		if p.ReadOnly || !before.Leading {
			brokenAt = 0
			return
		}
		look := ctx
		if brokenAt == 0 { // whatever this finds missing gets a second look
			look = bucket.AsPoll(ctx)
		}
		switch id, err := identity.Read(look, p.archive, before.Head.Cluster); {
		case errors.Is(err, identity.ErrMoved) && id == p.identity: // by an earlier release, which left the head open
			if _, err := p.archive.CheckedHead(ctx, before.Head.Mark()); err == nil {
				p.end(errMoved)
			}
		case err == nil && id != 0 && id != p.identity:
			p.logger.Error("the bucket was adopted while this node ran; restart every node that ran then, and the clients")
		case err == nil && id != 0 && !complete:
			complete, brokenAt = identity.Complete(ctx, p.archive, before.Head.Cluster, id) == nil, 0
		case err == nil && id != 0, err != nil && !errors.Is(err, identity.ErrCopy):
			brokenAt = 0
		case brokenAt == 0:
			brokenAt = r.Status().Head.Counter
		case before.Head.Counter > brokenAt+1: // the very next put may have been under way already
			p.logger.Warn("the objects under identity/ were changed while the cluster ran; writing them again")
			if err := identity.Mend(ctx, p.archive, before.Head.Cluster, p.identity); err != nil {
				p.logger.Warn("could not write the cluster's identity", "error", err)
			}
			brokenAt = 0
		}
	})
}

// admitApplicants lets in the nodes that wait at new endpoints. The leader looks for them as often as
// it renews its lease, and so does a node that has none: its takeover may wait for them.
func (p *deps) admitApplicants(ctx context.Context, r role) {
	every(ctx, p.Protocol.Lease/3, func() {
		s := r.Status()
		if p.ReadOnly || !s.Leading && s.Leader != "" && !s.ReadsOnly {
			return
		}
		if err := identity.AdmitApplicants(ctx, p.archive, s.Head.Cluster, p.identity); err != nil {
			p.logger.Debug("cannot admit the nodes at new endpoints", "error", err)
		}
	})
}

// leaveIdentity is keepIdentity's last look, by the node that has just released the lease and so put the newest head.
func (m *member) leaveIdentity(ctx context.Context) {
	var h head.Head
	if m.doAndWait(func() error { h = m.replica.Status().Head; return nil }) != nil || !h.Released || h.Holder != m.Protocol.Self {
		return
	}
	if err := identity.Mend(ctx, m.archive, h.Cluster, m.identity); err != nil {
		m.logger.Warn("could not check the cluster's identity", "error", err)
	}
}
