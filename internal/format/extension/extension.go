// Package extension is what Cairn adds to etcd's API for clients that fail over
// by themselves: each node's view of the cluster, streams that can be resumed, and
// a way for a proxy to disown its certificate. Server and client both take it from
// here. See docs/reference/formats/client.md.
package extension

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// Version is that of docs/reference/formats/client.md and of request ids. Raise it if a client of the last would misread a node.
const Version = 3

// Follow takes a google.protobuf.BytesValue of Version and then padding, and streams the node's View:
// once at the start, and again whenever it changes. It needs no credentials.
const (
	Service      = "cairn.v1.Cluster"
	FollowMethod = "Follow"
	FollowPath   = "/" + Service + "/" + FollowMethod
)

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
	// Recovered is the epoch of the cluster's last recovery, or 0.
	Recovered uint64 `json:"recovered,string,omitempty"`
	// Identity is random. A copy of the cluster's bucket has the same Cluster, but is given another Identity before a node serves there.
	Identity uint64 `json:"home,string,omitempty"`
	// Zone is the --zone of the node or the proxy, or empty.
	Zone string `json:"zone,omitempty"`
	// Learner says that the node has no vote.
	Learner bool `json:"learner,omitempty"`
	// Voterless says that no node has one, so that writes commit through the bucket.
	Voterless bool `json:"voterless,omitempty"`
	// ReadOnly says that the node only follows the bucket, so that none of its reads is linearizable.
	ReadOnly bool `json:"readOnly,omitempty"`
	// Ready says that the node has a leader and fresh data, and is not stopping.
	Ready bool `json:"ready"`
	// Receiving says that a large request is arriving slowly on this connection.
	Receiving bool `json:"receiving,omitempty"`
	// Book is that of the client's tickets. Only the first view of a stream has it.
	Book    string   `json:"book,omitempty"`
	Members []Member `json:"members"`
}

// A Member is one node of a View.
type Member struct {
	ID        uint64 `json:"id,string"`
	ClientURL string `json:"clientURL"`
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

// ResumableKey, in the metadata of a Watch or a RangeStream, asks for what it
// takes to resume the stream on another node. A RangeStream then has a header in
// every message, and a Watch gets checkpoints.
const ResumableKey = "cairn-resumable"

// CheckpointID is the watch id of a checkpoint. That is a response which says that
// every watch on the stream has had its events through the header's revision.
const CheckpointID = math.MinInt64

// AskResumable returns the context in which to open a resumable stream.
func AskResumable(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, ResumableKey, "true")
}

// IsResumable reports whether the caller of an incoming stream asked for that.
func IsResumable(ctx context.Context) bool {
	return len(metadata.ValueFromIncomingContext(ctx, ResumableKey)) > 0
}

// NextWatchIDKey, in the metadata of a Watch, is the least id that the node may choose for a
// watch. So a stream that has moved goes on numbering where it was.
const NextWatchIDKey = "cairn-next-watch-id"

// NextWatchID returns the greatest such id of an incoming stream, or 0.
func NextWatchID(ctx context.Context) int64 {
	return min(greatest(ctx, NextWatchIDKey), math.MaxInt64/2)
}

// A Resumption says that a request for a watch stands for an earlier one, in a field that etcd's
// message lacks. The id in such a request is the watch's own, even if it is 0.
type Resumption uint64

const (
	// NotResumed is a caller's own request.
	NotResumed Resumption = iota
	// Asked is a watch whose start may have been compacted when it was first asked for.
	Asked
	// Running is one whose start was not. A compaction since then need not end it, if it took none of its events.
	Running
	// Ended is one that a node has canceled. It only keeps its id taken until its caller cancels it too, and so needs no right. Older nodes take it for Asked.
	Ended

	resumptionField = 4000
)

// Mark puts r in a request.
func (r Resumption) Mark(request proto.Message) {
	request.ProtoReflect().SetUnknown(encodeField(resumptionField, uint64(r)))
}

// ResumptionOf returns what a request was marked with.
func ResumptionOf(request proto.Message) Resumption {
	value, _ := decodeField(request, resumptionField)
	return Resumption(value)
}

// ObservedKey, in the metadata of an Observe, is the revision in the header of the last
// response that its caller has had. The stream then begins with the winner as of that.
const ObservedKey = "cairn-observed"

// Nobody, as another value of ObservedKey, asks for a response without a key whenever there is no winner, and now and then
// while nothing changes. Such a response only gives a revision to resume from.
const Nobody = "nobody"

// ObservesNobody reports whether the caller of an incoming stream has asked for that.
func ObservesNobody(ctx context.Context) bool {
	return slices.Contains(metadata.ValueFromIncomingContext(ctx, ObservedKey), Nobody)
}

// Observed returns the greatest such revision of an incoming stream, or 0. A proxy adds its own to its caller's.
func Observed(ctx context.Context) int64 { return greatest(ctx, ObservedKey) }

func greatest(ctx context.Context, key string) (found int64) {
	for _, text := range metadata.ValueFromIncomingContext(ctx, key) {
		n, _ := strconv.ParseInt(text, 10, 64)
		found = max(found, n)
	}
	return found
}

// Winner names a version of an election's key. As another value of ObservedKey, it is the one in that response.
func Winner(key []byte, modRevision int64) string {
	return fmt.Sprintf("%d/%x", modRevision, sha256.Sum256(key))
}

// HasObserved reports whether the caller of an incoming stream has been told that this version had won.
func HasObserved(ctx context.Context, key []byte, modRevision int64) bool {
	return slices.Contains(metadata.ValueFromIncomingContext(ctx, ObservedKey), Winner(key, modRevision))
}

// AnnounceKey, in the metadata of a stream, has each response of AnnouncedBytesMin or
// more preceded by one that has only its size, in a field that etcd's messages lack.
const (
	AnnounceKey       = "cairn-announce"
	AnnouncedBytesMin = 32 << 10
	announcementField = 4000
)

// Announcement returns the encoded response that goes before one of that size, or nil.
func Announcement(size int) []byte {
	if size < AnnouncedBytesMin {
		return nil
	}
	return encodeField(announcementField, uint64(size))
}

// Announced reports whether a response is an Announcement, and of what size.
func Announced(response proto.Message) (size int64, ok bool) {
	value, ok := decodeField(response, announcementField)
	return int64(value), ok
}

// AnnouncedIn is Announced for a response that is still encoded.
func AnnouncedIn(encoded []byte) (size int64, ok bool) {
	value, ok := leadingField(encoded, announcementField)
	return int64(value), ok
}

// Continued is a field that etcd's WatchResponse lacks. It says that the next response has more of the same message's events.
// Only the JSON gateway is sent it.
var Continued = encodeField(continuedField, 1)

const continuedField = 4002

// IsContinued reports whether a response has that field.
func IsContinued(response proto.Message) bool {
	_, has := decodeField(response, continuedField)
	return has
}

func encodeField(field protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(nil, field, protowire.VarintType), value)
}

// decodeField returns the first of a message's unknown fields, if it is that one.
func decodeField(m proto.Message, field protowire.Number) (value uint64, ok bool) {
	return leadingField(m.ProtoReflect().GetUnknown(), field)
}

func leadingField(encoded []byte, field protowire.Number) (value uint64, ok bool) {
	found, kind, n := protowire.ConsumeTag(encoded)
	if found != field || kind != protowire.VarintType {
		return 0, false
	}
	value, _ = protowire.ConsumeVarint(encoded[n:])
	return value, true
}

// PlaceIDKey, in the metadata of a Lock or a Campaign, is a request id for the put with
// which that one copy of the call takes its place. Resolving the id calls the put off.
// Unlike requestid.IDKey it differs for each copy, and the place is withdrawn if the call is given up.
const PlaceIDKey = "cairn-place-id"

// UnpingedKey, in the metadata of a Campaign, says that nobody could ask its caller whether it still waits.
const UnpingedKey = "cairn-unpinged"

// QueueLeaseSeconds is the TTL of the key lease that a Lock or a Campaign without one is given, as in etcd.
const QueueLeaseSeconds = 60

// AnonymousToken is what a proxy sends for a caller that has no token, so that the
// node does not take the proxy's certificate for the caller's. It is a token, and
// not a header of its own, because a node that does not know it must refuse it.
const AnonymousToken = "cairn-anonymous"

// CreatedAt returns the revision to show in the response that creates a watch from start. Some clients resume after any
// header's revision. With a later one they would miss what had yet to be replayed, and with an earlier one get events again.
// A resumable stream is shown the present, since its client keeps count by itself.
func CreatedAt(start int64) int64 { return max(start-1, 1) }
