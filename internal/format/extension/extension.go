// Package extension defines what Cairn adds to etcd's API for clients that fail over by
// themselves: each node's view of the cluster, streams that can be resumed, and the metadata that
// a proxy sends for its callers. The server and the client both import it. See
// docs/reference/formats/client.md.
package extension

import (
	"context"
	"encoding/json"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// Follow takes a google.protobuf.BytesValue of padding, and streams the node's View:
// once at the start, and again after it has changed. It needs no credentials.
const (
	Service      = "cairn.v1.Cluster"
	FollowMethod = "Follow"
	FollowPath   = "/" + Service + "/" + FollowMethod
)

// UsesKey, in the metadata of Follow, is a comma-separated list of the ids of the members on which
// the client has calls. With it, a view is sent at once only if one of those members falls silent
// or Ready changes. Other changes follow within two seconds, so that a takeover is not slowed by
// telling a whole fleet about it.
const UsesKey = "cairn-uses"

// A connection that has Follow open is sent some bytes at least every BusyHeartbeat
// while it has another call open, and otherwise every IdleHeartbeat.
const (
	BusyHeartbeat = 2 * time.Second
	IdleHeartbeat = 30 * time.Second
)

// A View is the cluster as one node sees it. The ids are those of MemberList.
type View struct {
	Cluster uint64 `json:"cluster,string"`
	Self    uint64 `json:"self,string"`
	Leader  uint64 `json:"leader,string"` // 0 if the node has none
	Epoch   uint64 `json:"epoch,string"`
	// Ready says that the node has fresh data, and is neither cut off nor stopping.
	// It stays true through a takeover.
	Ready bool `json:"ready"`
	// Receiving says that a large request is arriving slowly on this connection.
	Receiving bool     `json:"receiving,omitempty"`
	Members   []Member `json:"members"`
}

// A Member is one node of a View.
type Member struct {
	ID        uint64 `json:"id,string"`
	ClientURL string `json:"clientURL"`
	Zone      string `json:"zone,omitempty"`
	// Silent says that the node whose view this is has stopped hearing from the member.
	Silent bool `json:"silent,omitempty"`
}

// Silent reports whether the view's node has stopped hearing from a member.
func (v *View) Silent(id uint64) bool {
	return slices.ContainsFunc(v.Members, func(m Member) bool { return m.ID == id && m.Silent })
}

// Encode returns the view as Follow sends it.
func (v *View) Encode() *wrapperspb.StringValue {
	text, _ := json.Marshal(v) // no value of a View can fail
	return wrapperspb.String(string(text))
}

// DecodeView reads what Encode wrote.
func DecodeView(message *wrapperspb.StringValue) (*View, error) {
	v := new(View)
	return v, json.Unmarshal([]byte(message.Value), v)
}

// ResumableKey, in the metadata of a Watch or a RangeStream, asks for the information that is
// needed to resume the stream on another node. A RangeStream then has a header in every message,
// and a Watch gets checkpoints.
const ResumableKey = "cairn-resumable"

// CheckpointID is the watch id of a checkpoint. That is a response which says that
// every watch on the stream has had its events through the header's revision.
const CheckpointID = math.MinInt64

// AskResumable returns the context in which to open a resumable stream.
func AskResumable(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, ResumableKey, "true")
}

// IsResumable reports whether the caller of an incoming stream used AskResumable.
func IsResumable(ctx context.Context) bool {
	return len(metadata.ValueFromIncomingContext(ctx, ResumableKey)) > 0
}

// PlaceIDKey, in the metadata of a Lock or a Campaign, is the request id for the put by which this
// copy of the call joins the queue. Resolving that id cancels the put if it has not been applied.
// The key differs from requestid.IDKey because a node that did not know this use would apply the
// id to the call's other writes too.
const PlaceIDKey = "cairn-place-id"

// CallerKey is in the metadata of a sign-in, or of a call without a token, that a proxy forwards.
// It is the address and the port of the proxy's own caller, separated by a space. When calls must
// wait, a node shares its capacity fairly among such callers.
const CallerKey = "cairn-caller"

// AnonymousToken is the token that a proxy sends for a caller who has none, so that the node does
// not mistake the proxy's certificate for the caller's. It is a token, and not a header of its
// own, so that a node which does not know it refuses the call.
const AnonymousToken = "cairn-anonymous"
