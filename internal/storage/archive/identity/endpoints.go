package identity

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// A clone of the whole store keeps every name and time, and differs only in how it is reached. So the identity lists the
// endpoints, and a node uses another only once a running node has read what it wrote there (applicants.go).

// endpointsMax keeps the record small where addresses come and go. One that is dropped is admitted again like a new one.
const endpointsMax = 64

var errNewEndpoint error = notHome("this may be a clone of the cluster's store")

// A Greeting reports whether that running node reads what the caller writes at its endpoint.
type Greeting func(ctx context.Context, running head.Node) bool

// A Disk is a node's data directory, if that is this cluster's, and otherwise zero.
type Disk struct {
	Node string
	// RanElsewhere reports whether the store in which the node last ran is shown to be another than the one at hand.
	RanElsewhere func() bool
}

// Admit is Read for a node, which also gets ErrCopy at an endpoint that is not shown to lead to the cluster's own store.
// before is the first head that it read there.
func Admit(ctx context.Context, a *archive.Archive, before *head.Head, disk Disk, greet Greeting) (uint64, error) {
	s, err := readIdentity(ctx, a, before.Cluster)
	switch {
	case err != nil || s.ID == 0 || s.knows(a):
		return s.ID, err
	case s.takesAnyEndpoint() || sharesStoreWithEarlierRelease(ctx, a, &s.head, greet):
		return Ensure(ctx, a, before.Cluster)
	}
	if !s.head.Released {
		if err := apply(ctx, a, before.Cluster); err != nil {
			return 0, err
		}
	}
	needed, err := mayBeNeeded(ctx, a, &s.head, disk.Node)
	if err == nil && needed && !passedOver(&s.head, before) {
		if disk.RanElsewhere() {
			return 0, fmt.Errorf("%w, or a replica of it: the store in which this node last ran has answered at its old endpoint, and is another", errNewEndpoint)
		}
		if err = checkAtRest(ctx, a, head.Version{Head: s.head}); err == nil {
			return Ensure(ctx, a, before.Cluster)
		}
	}
	if err != nil && !errors.Is(err, ErrRunning) {
		return 0, err
	}
	return 0, fmt.Errorf("%w, or a replica of it, since no node has used this endpoint. If any node runs in this very store, it lets this one start within seconds. "+
		"If the store of a stopped cluster only has a new address, give `cairn adopt` the old one as --from", errNewEndpoint)
}

// mayBeNeeded reports whether a takeover or a recovery may have to hear that node, which has its disk.
// No leader would then come to show it its endpoint, and if it waited it would be given up for dead.
func mayBeNeeded(ctx context.Context, a *archive.Archive, h *head.Head, node string) (bool, error) {
	if node == "" || h.Released && len(h.Voters) == 0 { // the bucket then has all that was confirmed
		return false, nil
	}
	record, err := a.ReadNode(ctx, h.Cluster, node)
	if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, codec.ErrCorrupt) {
		return true, nil
	}
	return !record.Left || record.Holds.Index > h.Tip.Index || h.Voters.Names(node), err
}

// sharesStoreWithEarlierRelease greets h's leader, if that is one which reads no applications.
func sharesStoreWithEarlierRelease(ctx context.Context, a *archive.Archive, h *head.Head, greet Greeting) bool {
	if h.Released {
		return false
	}
	record, err := a.ReadNode(ctx, h.Cluster, h.Holder.Name)
	return err == nil && record.Member == h.Holder && !record.Admits && greet(ctx, record)
}

// passedOver reports whether a leader put h so long after before that it would have seen an application, had it been in its own store.
func passedOver(h, before *head.Head) bool {
	return h.Counter > before.Counter+2 && h.Written-before.Written > before.Lease.Milliseconds()
}

// knows reports whether a's endpoint is one of the home's.
func (s *storedIdentity) knows(a *archive.Archive) bool {
	return slices.Contains(s.Endpoints, bucket.Endpoint(a.Bucket()))
}

// takesAnyEndpoint reports whether no node has led since endpoints were first noted. The nodes
// may each have their own, none of them the operator's, and a takeover may need them all.
func (s *storedIdentity) takesAnyEndpoint() bool {
	return len(s.Endpoints) == 0 || s.head.Counter == s.Since
}

// withEndpoint returns next with a's endpoint, to be put in place of s.
func (s *storedIdentity) withEndpoint(a *archive.Archive, next head.Identity) head.Identity {
	if len(next.Endpoints) == 0 {
		next.Since = s.head.Counter
	}
	next.Endpoints = with(next.Endpoints, bucket.Endpoint(a.Bucket()))
	return next
}

func with(endpoints []string, endpoint string) []string {
	if slices.Contains(endpoints, endpoint) {
		return endpoints
	}
	return append(slices.Clone(endpoints[max(0, len(endpoints)+1-endpointsMax):]), endpoint)
}
