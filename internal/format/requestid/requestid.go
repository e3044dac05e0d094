// Package requestid is what Cairn adds to etcd's API so that a client can learn
// what became of a write: request ids, the Resolve call and their errors. Server
// and client both take it from here. See docs/guide/unknown-outcomes.md.
package requestid

import (
	"context"
	"encoding/hex"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/incoming"
	"github.com/cairn-kv/cairn/internal/format/extension"
)

// An ID makes a request safe to repeat. The zero ID is none.
type ID struct {
	Nonce [16]byte
	// Since is a revision that the sender saw before it first sent the request.
	// While the store remembers all that it decided since then, it can tell a
	// request that was never applied from one that it has forgotten.
	Since int64
	// Owner is the Tag of the user who sent it, which a node fills in. One user's ids mean nothing
	// to another. Those from when there were no users, which have 0, are everyone's.
	Owner uint64
}

// IsZero reports whether id is none.
func (id ID) IsZero() bool { return id == ID{Owner: id.Owner} }

// The gRPC metadata of a write.
const (
	IDKey     = "cairn-request-id" // as FormatID writes it
	RepeatKey = "cairn-repeat"     // see IsRepeat
	// NotLastKey marks a repeat whose sender will send another copy if a rate refuses this one. Such a refusal speaks only of this copy.
	NotLastKey = "cairn-not-last"
)

// Sole marks a copy that speaks for its whole request. Its sender has no other in doubt, and ignores this one's answer once it has sent another.
// If this one is answered and has changed nothing, it shows nobody a later answer under that id. So a node may refuse it
// without asking the leader, and need not log it if it changes nothing. To be the first copy is not enough for that.
const Sole = "sole"

// Resolve takes an id in a google.protobuf.StringValue. It answers, in an
// Int64Value, the revision at which the request committed, or 0 for never.
const (
	Service       = "cairn.v1.Outcome"
	ResolveMethod = "Resolve"
	ResolvePath   = "/" + Service + "/" + ResolveMethod
)

// Clients know these outcomes by their words, which the store's own errors share.
const (
	RefusedText    = "refused, not applied"
	TooOldText     = "the request is too old to know whether it was applied"
	SinceAheadText = "the request's id names a revision that the cluster has not reached"
)

const (
	refusedPrefix = "cairn: " + RefusedText + ": "
	inDoubtPrefix = "cairn: the outcome is unknown; the last attempt failed with: "
	appliedFormat = "cairn: applied at revision %d, but its response is not available: "
)

// ErrTooOld answers an id that the cluster could have forgotten. This copy of
// the request was not applied; an earlier one may have been.
var ErrTooOld = status.Error(codes.OutOfRange, "cairn: "+TooOldText)

// ErrSinceAhead answers an id whose revision the cluster has not reached. No copy was applied.
var ErrSinceAhead = status.Error(codes.InvalidArgument, "cairn: "+SinceAheadText)

// ErrOtherSender answers a write whose id names another user than its caller. That user may have been
// told "never". It also answers one whose id names nobody, if another user may have sent a copy. This copy was not applied.
var ErrOtherSender = status.Error(codes.PermissionDenied, "cairn: the request id names another user than the one who sends it")

// ErrPlaceLost answers a Lock or a Campaign whose key went while it waited. The words are etcd's.
var ErrPlaceLost = status.Error(codes.Unknown, "mutex: session is expired")

// Refused returns the error for a request that was not applied and won't be.
func Refused(code codes.Code, reason error) error {
	return status.Error(code, refusedPrefix+strings.TrimPrefix(reason.Error(), RefusedText+": "))
}

// IsRefused reports whether err came from Refused.
func IsRefused(err error) bool {
	return strings.HasPrefix(status.Convert(err).Message(), refusedPrefix)
}

// IsOverRate reports whether err is the refusal of a write by a rate that an operator has set.
func IsOverRate(err error) bool {
	return err != nil && IsRefused(err) && strings.HasSuffix(err.Error(), ": etcdserver: too many requests")
}

// EndOfRatePatience returns until when a call that began then waits for a rate. That leaves it half of its time to be served in, or to learn why not.
func EndOfRatePatience(ctx context.Context, began time.Time) time.Time {
	patience := 5 * time.Second
	if deadline, ok := ctx.Deadline(); ok {
		patience = min(patience, deadline.Sub(began)/2)
	}
	return began.Add(patience)
}

// Applied returns the error for a request that was applied, but whose response
// cannot be given. Its code is Unavailable if the reason's is, so that clients send another copy.
// Otherwise it is AlreadyExists, on which they do not, though some such reasons pass.
func Applied(revision int64, reason error) error {
	code, why := codes.AlreadyExists, status.Convert(reason)
	if why.Code() == codes.Unavailable {
		code = codes.Unavailable
	}
	// Some clients know etcd's errors, and refusals, by their words, and must not find one in this.
	text := why.Message()
	for _, prefix := range []string{refusedPrefix, "etcdserver: ", "cairn: "} {
		text = strings.TrimPrefix(text, prefix)
	}
	return status.Errorf(code, appliedFormat+"%s", revision, text)
}

// WithoutID returns err as it is told to the sender of a write that has no id. Some clients repeat
// any call that is Unavailable, and would make a write that was applied once more.
func WithoutID(err error) error {
	if _, applied := AppliedAt(err); applied {
		return status.Error(codes.AlreadyExists, status.Convert(err).Message())
	}
	return err
}

// InDoubt returns the error for a write whose last attempt has failed with err, and of whose other attempts nothing is known.
func InDoubt(code codes.Code, err error) error {
	return status.Error(code, inDoubtPrefix+strings.TrimPrefix(status.Convert(err).Message(), refusedPrefix))
}

// AppliedAt returns the revision in an error that came from Applied.
func AppliedAt(err error) (revision int64, ok bool) {
	text := status.Convert(err).Message()
	if start, _, _ := strings.Cut(appliedFormat, "%"); !strings.HasPrefix(text, start) { // to scan costs more than all the rest of a refusal
		return 0, false
	}
	_, mismatch := fmt.Sscanf(text, appliedFormat, &revision)
	return revision, mismatch == nil
}

// AuthPrefix begins the methods for users, roles and signing in.
const AuthPrefix = "/etcdserverpb.Auth/"

// TakesID reports whether a call is a write, which needs an id to be sent again. But see Queues.
func TakesID(method string, request any) bool {
	switch method {
	case pb.KV_Txn_FullMethodName:
		txn, known := request.(*pb.TxnRequest)
		return !known || Writes(txn)
	case pb.KV_Put_FullMethodName, pb.KV_DeleteRange_FullMethodName, pb.KV_Compact_FullMethodName,
		pb.Lease_LeaseGrant_FullMethodName, pb.Lease_LeaseRevoke_FullMethodName,
		"/v3lockpb.Lock/Unlock", "/v3electionpb.Election/Proclaim", "/v3electionpb.Election/Resign",
		"/cairn.Operator/ChangeLimit", "/cairn.Operator/Set":
		return true
	case pb.Auth_Authenticate_FullMethodName, pb.Auth_AuthStatus_FullMethodName, pb.Auth_UserGet_FullMethodName,
		pb.Auth_UserList_FullMethodName, pb.Auth_RoleGet_FullMethodName, pb.Auth_RoleList_FullMethodName:
		return false
	}
	return strings.HasPrefix(method, AuthPrefix)
}

// The methods that wait in a queue. Their own packages would bring etcd's server into every client.
const (
	LockPath     = "/v3lockpb.Lock/Lock"
	CampaignPath = "/v3electionpb.Election/Campaign"
)

// Queues reports whether a call is a Lock or a Campaign. Under an id, its copies take one place between them, which
// stays if the call is given up. etcd would withdraw it, so nobody adds an id for a caller: see extension.PlaceIDKey.
func Queues(method string) bool { return method == LockPath || method == CampaignPath }

// Writes reports whether any branch of a transaction has a put or a deletion.
// One that has none is a read, and needs no id.
func Writes(txn *pb.TxnRequest) bool {
	for _, ops := range [...][]*pb.RequestOp{txn.GetSuccess(), txn.GetFailure()} {
		for _, op := range ops {
			if op.GetRequestPut() != nil || op.GetRequestDeleteRange() != nil || Writes(op.GetRequestTxn()) {
				return true
			}
		}
	}
	return false
}

// FormatID writes an id as its nonce in hexadecimal, a dash, and its revision.
func FormatID(id ID) string {
	return hex.EncodeToString(id.Nonce[:]) + "-" + strconv.FormatInt(id.Since, 10)
}

// WithSender returns an id that also names the user who sends it, if there is one. It is
// the same id. A node takes a write under it from no other user, so Resolve's "never" need speak only for that one.
func WithSender(id, user string) string {
	if user == "" || strings.Contains(id, "@") {
		return id
	}
	return id + "@" + url.PathEscape(user)
}

// AsOwn is WithSender for whoever sent a request and asks about it at once, with the same credentials, and
// need not know their name. What it returns would mislead anybody else, so it must not be stored or shown.
//
// On a write it says that the id is private: it has been shown to nobody else. So a request under it is a copy, whichever user it is taken for.
func AsOwn(id string) string {
	if strings.Contains(id, "@") {
		return id
	}
	return id + "@"
}

// Sender returns the user that an id names, or "" for the caller.
func Sender(id string) (user string, named bool) {
	_, escaped, named := strings.Cut(id, "@")
	if user, err := url.PathUnescape(escaped); err == nil {
		return user, named
	}
	return escaped, named
}

// ParseID reads what FormatID or WithSender wrote.
func ParseID(text string) (id ID, err error) {
	bare, _, _ := strings.Cut(text, "@")
	digits, revision, _ := strings.Cut(bare, "-")
	nonce, nonceErr := hex.DecodeString(digits)
	id.Since, err = strconv.ParseInt(revision, 10, 64)
	if nonceErr != nil || len(nonce) != len(id.Nonce) || err != nil || id.Since < 1 {
		return ID{}, fmt.Errorf("request id %.64q is not 32 hexadecimal digits, a dash and a revision", text)
	}
	copy(id.Nonce[:], nonce)
	return id, nil
}

// Attach returns the context in which to send one copy of a request.
func Attach(ctx context.Context, id ID, repeat bool) context.Context {
	if !repeat {
		ctx = metadata.AppendToOutgoingContext(ctx, RepeatKey, Sole)
	}
	return metadata.AppendToOutgoingContext(ctx, IDKey, FormatID(id))
}

// Attached returns what the sender of an incoming request attached, if anything.
func Attached(ctx context.Context) (id ID, repeat bool, err error) {
	ids := incoming.Values(ctx, IDKey)
	if len(ids) == 0 {
		return id, false, nil
	}
	id, err = ParseID(ids[0])
	return id, IsRepeat(ids[0], func(key string) []string { return incoming.Values(ctx, key) }) || extension.LacksTicket(ctx), err
}

// MaySend reports whether the id of an incoming request, if it has one, names that user or nobody.
func MaySend(ctx context.Context, user string) bool {
	ids := incoming.Values(ctx, IDKey)
	if len(ids) == 0 {
		return true
	}
	sender, _ := Sender(ids[0])
	return sender == "" || sender == user
}

// Nameless reports whether an incoming request has an id that names nobody, and whether that is private: see AsOwn.
func Nameless(ctx context.Context) (nameless, private bool) {
	ids := incoming.Values(ctx, IDKey)
	if len(ids) == 0 {
		return false, false
	}
	sender, marked := Sender(ids[0])
	return sender == "", sender == "" && marked
}

// IsRepeat reports whether a copy under id may have company, given its metadata. Taking a sole copy for a repeat is safe, and the reverse is not.
//
// "false" says only that no copy came before. It stands for Sole under the ids that package client and the proxy make, which send it since
// every release of a node knows it. Those ids are private, or name a user and come from etcd's Go client.
func IsRepeat(id string, values func(key string) []string) bool {
	marks := values(RepeatKey)
	if len(marks) != 1 || marks[0] != "false" {
		return len(marks) != 1 || marks[0] != Sole
	}
	_, user, hasSender := strings.Cut(id, "@")
	return !hasSender || user != "" && len(values(rpctypes.MetadataClientAPIVersionKey)) == 0
}
