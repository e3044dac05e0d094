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
// endpoints, and a node uses another only once it has seen a leader put the head there. In a clone none ever does.

// endpointsMax keeps the record small where addresses come and go. One that is dropped is admitted again like a new one.
const endpointsMax = 64

var errNewEndpoint error = notHome("this may be a clone of the cluster's store")

// Admit is Read for a node, which also gets ErrCopy at an endpoint that is not shown to lead to the cluster's own store.
// before is a head that it has just read there. node is its name if its disk is this cluster's, and otherwise empty.
func Admit(ctx context.Context, a *archive.Archive, before *head.Head, node string) (uint64, error) {
	s, err := readIdentity(ctx, a, before.Cluster)
	switch {
	case err != nil || s.ID == 0 || s.knows(a):
		return s.ID, err
	case s.takesAnyEndpoint() || renews(&s.head, before):
		return Ensure(ctx, a, before.Cluster)
	}
	if needed, err := mayBeNeeded(ctx, a, &s.head, node); err != nil {
		return 0, err
	} else if needed {
		return Ensure(ctx, a, before.Cluster)
	}
	return 0, fmt.Errorf("%w, since no node has used this endpoint. If the cluster runs in this store, its leader's next put of the head shows that, and this node starts. "+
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

// renews reports whether a leader put h soon after before. A clone that is made anew also has a later head.
func renews(h, before *head.Head) bool {
	return h.Counter > before.Counter && h.Holder != head.Member{} && h.Written-before.Written <= before.Lease.Milliseconds()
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
	if endpoint := bucket.Endpoint(a.Bucket()); !slices.Contains(next.Endpoints, endpoint) {
		next.Endpoints = append(slices.Clone(next.Endpoints[max(0, len(next.Endpoints)+1-endpointsMax):]), endpoint)
	}
	return next
}
