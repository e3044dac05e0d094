// Package workarounds holds all that Cairn does differently for particular client libraries.
package workarounds

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/base/incoming"
	"github.com/cairn-kv/cairn/internal/base/wait"
)

// Set is all that a node or a proxy does differently for one watch stream because of its user agent.
// Three libraries overlook some answers of etcd's API, and would leave their callers waiting in silence.
//
// Nothing outside this package may go by a user agent. Add one only where Cairn would break a promise: any other fault
// of a client's that shows on etcd too gets a test in test/compat/clients, and a line in docs/guide/compatibility.md.
type Set struct {
	library
	*impatience // nil except for pythonEtcd3
}

// A library is a client that needs workarounds. It is known only by its transport's user agent, which others share.
type library int

const (
	otherLibrary  library = iota
	npmEtcd3              // npm's etcd3
	pythonEtcd3           // python3-etcd3
	pythonEtcd3gw         // python3-etcd3gw
)

// For returns what one watch stream of that user agent needs.
func For(agent string) Set {
	switch {
	case strings.Contains(agent, "grpc-node"):
		return Set{library: npmEtcd3}
	case strings.Contains(agent, "grpc-python"):
		return Set{pythonEtcd3, new(impatience)}
	case strings.HasPrefix(agent, "python-requests/"):
		return Set{library: pythonEtcd3gw}
	}
	return Set{library: otherLibrary}
}

// AfterRefusal returns the error with which the stream must end once r has been sent on it, if any.
//
// npm's etcd3 reports a refusal, and then asks for no other watch until its stream breaks. python3-etcd3 overlooks a refusal
// or a cancellation, but reports the end of a stream: it is left as with etcd, unless the reason is one that etcd lacks.
func (w Set) AfterRefusal(r *pb.WatchResponse) error {
	if !r.GetCanceled() {
		return nil
	}
	if w.library == npmEtcd3 && r.Created || w.library == pythonEtcd3 && strings.Contains(r.CancelReason, "cairn: ") {
		return status.Error(codes.Unavailable, "cairn: a watch on this stream cannot be served: "+r.CancelReason)
	}
	return nil
}

// ResumesAfterAnyError reports whether the client would hide why its stream ended, and ask again without end.
func (w Set) ResumesAfterAnyError() bool { return w.library == npmEtcd3 }

// KeepsItsToken reports whether the client would ask for every later watch, and resume them all, with the token that it has.
func (w Set) KeepsItsToken() bool { return w.library == npmEtcd3 }

// IsGoClient reports whether a call is from etcd's Go client, which alone gives its version.
func IsGoClient(ctx context.Context) bool {
	return len(incoming.Values(ctx, rpctypes.MetadataClientAPIVersionKey)) > 0
}

// CountsAnswers reports whether each response that creates a watch must pass through Answer.
func (w Set) CountsAnswers() bool { return w.impatience != nil }

// BeforeTurningAway slows python3-etcd3 down, which opens its next stream at once.
func (w Set) BeforeTurningAway(ctx context.Context) {
	const pause = 250 * time.Millisecond
	if w.library == pythonEtcd3 {
		_ = wait.Sleep(ctx, pause)
	}
}

// AdaptJSONWatch may mark a request to the gateway. It returns where to write the answer, and what to call after that.
func (w Set) AdaptJSONWatch(out http.ResponseWriter, r *http.Request) (_ http.ResponseWriter, finish func()) {
	if w.library != pythonEtcd3gw {
		return out, func() {}
	}
	r.Header.Set(runtime.MetadataHeaderPrefix+StaysKey, "true")
	loud := &loudWriter{ResponseWriter: out}
	return loud, func() { loud.begin(nil) }
}

// StaysKey is the metadata by which the gateway marks a watch stream that may be python3-etcd3gw's. That client neither
// resumes a stream nor reports its end, so a node that is left behind keeps it until the cut heals, as etcd does.
const StaysKey = "cairn-stays"

const (
	// patienceMin is less than any sensible timeout. A client that asks again sooner was not waiting for the answer.
	patienceMin = 50 * time.Millisecond
	// readAheadMax bounds the requests that are read while a new watch waits. All but two are tiny.
	readAheadMax = 256
	// No request but one for a new watch has more than plainBytesMax, unless it is padded.
	plainBytesMax = 1 << 10
)

var errWatchGivenUp = status.Error(codes.Unavailable, "cairn: a watch was asked for while the last was still waiting, and their answers could be mixed up")

// impatience notices that python3-etcd3 has given up on a new watch. That client asks for one at a time, and takes the
// next answer for the one that it is waiting for. After a timeout it would give one watch's events to another, so its
// stream must end first. Other clients share its user agent: one that asks for several at once is left alone.
//
// It is nil for a stream that needs none.
type impatience struct {
	mu         sync.Mutex // guards all below
	unanswered int
	askedAt    time.Time
	pipelines  bool
	served     bool // a watch has been created
	err        error
}

// Ask notes a request as it arrives, and returns the error with which the stream must end, if any.
func (i *impatience) Ask(r *pb.WatchRequest) error {
	if i == nil || r.GetCreateRequest() == nil {
		return nil
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	switch {
	case i.unanswered == 0 || i.pipelines:
	case time.Since(i.askedAt) < patienceMin:
		i.pipelines = true
	default:
		i.err = errWatchGivenUp
	}
	i.unanswered++
	i.askedAt = time.Now()
	return i.err
}

// Answer notes a response that is about to be sent. If it fails, the stream must end instead.
//
// The client takes a refusal for success, and never signs in again. So a stale token or a missing right ends a stream that has no watch to lose.
func (i *impatience) Answer(r *pb.WatchResponse) error {
	if i == nil || !r.GetCreated() {
		return nil
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	i.unanswered--
	i.served = i.served || !r.Canceled
	if !i.served && r.CancelReason == rpctypes.ErrGRPCInvalidAuthToken.Error() {
		return rpctypes.ErrGRPCInvalidAuthToken
	}
	if !i.served && r.CancelReason == rpctypes.ErrGRPCPermissionDenied.Error() {
		return rpctypes.ErrGRPCPermissionDenied
	}
	return i.err
}

func (i *impatience) isNeeded() bool {
	i.mu.Lock()
	defer i.mu.Unlock()
	return !i.pipelines
}

// ReadAhead returns recv for a caller that may be busy with one request when the next arrives. As with recv,
// each stays charged to its client until the caller asks for the next: retain is grpcserver.Call's.
func (i *impatience) ReadAhead(ctx context.Context, end context.CancelCauseFunc, recv func() (*pb.WatchRequest, error), retain func() (bytes int64, release func())) func() (*pb.WatchRequest, error) {
	if i == nil {
		return recv
	}
	type retained struct {
		request *pb.WatchRequest
		release func()
	}
	var err error // may be read once ahead is closed
	ahead := make(chan retained, readAheadMax)
	go func() { // ends with the stream
		defer close(ahead)
		for i.isNeeded() {
			var r *pb.WatchRequest
			if r, err = recv(); err != nil {
				return
			}
			if err = i.Ask(r); err != nil {
				end(err)
				return
			}
			charge, release := retain() // for the bytes as they came, which may be many more than they decode to
			padded := r.GetCreateRequest() == nil && max(charge, int64(proto.Size(r))) > plainBytesMax
			select {
			case ahead <- retained{r, release}:
			case <-ctx.Done():
				err = ctx.Err()
				return
			}
			if padded { // python3-etcd3 pads nothing, and no limit holds back a call that has the node to itself
				i.mu.Lock()
				i.pipelines = true
				i.mu.Unlock()
			}
		}
	}()
	var release func() // of the request that the caller has
	return func() (*pb.WatchRequest, error) {
		if release != nil {
			release()
		}
		next, ok := <-ahead
		if release = next.release; ok {
			return next.request, nil
		} else if err != nil {
			return nil, err
		}
		return recv()
	}
}

// A loudWriter answers a watch that may be python3-etcd3gw's, which ignores the status and all in the body but events.
// Its caller is told only of an exception in Python's requests. So if the first response is a refusal for a reason that etcd
// lacks, or a failure of the node, it goes out as a redirect that cannot be followed, whose address spells the reason.
// The body is the usual one. Other refusals are left as etcd's, since programs that work there act on them.
type loudWriter struct {
	http.ResponseWriter
	status         int // that is held back, if any
	begun, refused bool
}

var (
	errRedirected = errors.New("the watch was refused")
	notInAWord    = regexp.MustCompile(`[^A-Za-z0-9]+`)
)

func (w *loudWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *loudWriter) WriteHeader(status int) { w.status = cmp.Or(w.status, status) }

// Write fails after a refusal, which ends the stream: requests reads a redirect's body to its end.
func (w *loudWriter) Write(p []byte) (int, error) {
	w.begin(p)
	n, err := w.ResponseWriter.Write(p)
	if w.refused {
		err = cmp.Or(err, errRedirected)
	}
	return n, err
}

func (w *loudWriter) FlushError() error {
	w.begin(nil)
	return http.NewResponseController(w.ResponseWriter).Flush()
}

// begin sends the status, once. The gateway writes each response whole.
func (w *loudWriter) begin(first []byte) {
	if w.begun {
		return
	}
	w.begun = true
	var response struct {
		Message string
		Error   struct{ Message string }
		Result  struct {
			Reason string `json:"cancel_reason"`
		}
	}
	_ = json.Unmarshal(first, &response) // anything else has no reason
	reason := cmp.Or(response.Message, response.Error.Message, response.Result.Reason)
	if w.refused = strings.Contains(reason, "cairn: ") || w.status >= http.StatusInternalServerError; w.refused {
		w.Header().Set("Location", "watch-refused:"+notInAWord.ReplaceAllString(reason, "-"))
		w.status = http.StatusTemporaryRedirect
	}
	if w.status != 0 {
		w.ResponseWriter.WriteHeader(w.status)
	}
}
