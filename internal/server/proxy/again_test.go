package proxy_test

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/frontend"
	"github.com/cairn-kv/cairn/internal/server/proxy"
)

// A full proxy holds one unread response that is larger than its limit, and so has no room for another such.
type full struct {
	*testing.T
	*apitest.Node
	proxy     *proxy.Proxy
	conn      *grpc.ClientConn
	makeRoom  context.CancelFunc
	loseReply atomic.Bool // of the node's next write
}

var (
	large     = bytes.Repeat([]byte("x"), 300<<10)
	readLarge = slices.Repeat([]*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}}, 4)
)

func putOp(key string) *pb.RequestOp {
	return store.Put(&pb.PutRequest{Key: []byte(key)}).Txn.Success[0]
}

func nested(ops ...*pb.RequestOp) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Success: ops}}}
}

func thenReadLarge(ops ...*pb.RequestOp) *pb.TxnRequest {
	return &pb.TxnRequest{Success: append(ops, readLarge...)}
}

// ifAllowed writes only once the key "allowed" exists, and has a large response either way.
func ifAllowed() *pb.TxnRequest {
	txn := thenReadLarge(putOp("once"))
	txn.Compare = []*pb.Compare{{Key: []byte("allowed"), Target: pb.Compare_VERSION, TargetUnion: &pb.Compare_Version{Version: 1}}}
	txn.Failure = readLarge
	return txn
}

// fill returns a full proxy whose store is at revision 3. A response waits for room as long as patience.
func fill(t *testing.T, patience time.Duration) *full {
	t.Parallel()
	f := &full{T: t, Node: apitest.NewNode(t)}
	_, address := f.Serve(t, f, etcdapi.Options{})
	f.proxy = serve(t, proxy.Config{Endpoints: []string{address}, API: frontend.Options{Limits: quota.Limits{quota.Bytes: 1 << 20}, WriteTimeout: patience}})
	f.conn = dialNarrow(t, f.proxy.Addr().String())
	f.put(string(key), large)
	f.makeRoom = f.leaveUnread(thenReadLarge(putOp("filler")))
	return f
}

// leaveUnread returns once the proxy holds the response to a transaction, which it does until end is called.
func (f *full) leaveUnread(txn *pb.TxnRequest) (end context.CancelFunc) {
	unread, end := context.WithCancel(f.Context())
	call, err := f.conn.NewStream(unread, new(grpc.StreamDesc), pb.KV_Txn_FullMethodName)
	must(f.T, err)
	must(f.T, call.SendMsg(txn))
	_, err = call.Header()
	must(f.T, err)
	return end
}

func (f *full) Submit(ctx context.Context, p store.Proposal) (store.Result, error) {
	v, err := f.Node.Submit(ctx, p)
	if f.loseReply.Swap(false) {
		return store.Result{}, store.ErrUnknown
	}
	return v, err
}

func (f *full) commit(c store.Command) int64 {
	v, _ := f.Node.Submit(f.Context(), store.Proposal{Command: c})
	must(f.T, v.Err())
	return v.RevisionAfter()
}

func (f *full) put(key string, value []byte) int64 {
	return f.commit(store.Put(&pb.PutRequest{Key: []byte(key), Value: value}))
}

// compact replaces what the transactions read, and compacts it.
func (f *full) compact() {
	f.commit(store.Command{Kind: store.KindCompact, Revision: f.put(string(key), nil)})
}

// send makes a transaction, and calls meanwhile once the proxy has dropped its response.
func (f *full) send(txn *pb.TxnRequest, meanwhile func()) (response *pb.TxnResponse, err error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		response, err = pb.NewKVClient(f.conn).Txn(f.Context(), txn)
	}()
	for began := time.Now(); f.proxy.Refusals() == 0; time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			f.Fatal("the response was not dropped")
		}
	}
	meanwhile()
	<-done
	return response, err
}

// requireWritten takes the revision of the only write to the key "once", or 0 for none.
func (f *full) requireWritten(revision int64) {
	f.Helper()
	got, err := pb.NewKVClient(f.conn).Range(f.Context(), &pb.RangeRequest{Key: []byte("once")})
	must(f.T, err)
	if revision == 0 && got.Count != 0 || revision != 0 && (got.Count != 1 || got.Kvs[0].Version != 1 || got.Kvs[0].ModRevision != revision) {
		f.Errorf("the store has %v, and should have been written at revision %d alone", got.Kvs, revision)
	}
}

func TestAWriteThatIsAskedAgainIsAppliedOnceWhateverHappensMeanwhile(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(*full)
		answered  bool // or else it is told only that it was applied
	}{
		"nothing":                  {func(*full) {}, true},
		"a lost reply":             {func(f *full) { f.loseReply.Store(true) }, true},
		"a change to what it read": {func(f *full) { f.put(string(key), nil) }, true},
		"a compaction":             {(*full).compact, true},
		"its id is forgotten": {func(f *full) {
			for range 3 {
				f.put("other", nil)
				f.Pass(time.Hour)
			}
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := fill(t, time.Minute)
			response, err := f.send(thenReadLarge(putOp("once")), func() { c.meanwhile(f); f.makeRoom() })
			if c.answered {
				must(t, err)
				if read := response.Responses[1].GetResponseRange().Kvs[0]; response.Header.Revision != 4 || !bytes.Equal(read.Value, large) {
					t.Errorf("it wrote at revision %d, and read revision %d", response.Header.Revision, read.ModRevision)
				}
			} else if revision, _ := requestid.AppliedAt(err); revision != 4 {
				t.Errorf("it got %v", err)
			}
			f.requireWritten(4)
		})
	}
}

func TestATransactionThatWroteNothingIsAnsweredWithWhatItDoesWhenAskedAgain(t *testing.T) {
	f := fill(t, time.Minute)
	response, err := f.send(ifAllowed(), func() { f.put("allowed", nil); f.makeRoom() })
	if must(t, err); !response.Succeeded || response.Header.Revision != 5 {
		t.Errorf("it got %v at revision %d", response.Succeeded, response.Header.Revision)
	}
	f.requireWritten(5)
}

func TestAWriteWhoseResponseNeverFindsRoomIsSaidToBeApplied(t *testing.T) {
	for name, op := range map[string]*pb.RequestOp{"plain": putOp("once"), "nested": nested(nested(), nested(putOp("once")))} {
		t.Run(name, func(t *testing.T) {
			f := fill(t, 50*time.Millisecond)
			_, err := f.send(thenReadLarge(op), func() {})
			if revision, _ := requestid.AppliedAt(err); revision != 4 {
				t.Errorf("it got %v", err)
			}
			f.requireWritten(4)
		})
	}
}

func TestATransactionThatWroteNothingAndNeverFindsRoomIsRefused(t *testing.T) {
	f := fill(t, 50*time.Millisecond)
	if _, err := f.send(ifAllowed(), func() {}); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("it got %v", err)
	}
	f.requireWritten(0)
}

// The first response is small enough for the room that is made, and the repeat's is not.
func TestATransactionIsNotSaidToBeRefusedOnceItsRepeatHasWritten(t *testing.T) {
	f := fill(t, time.Second)
	makeSomeRoom := f.leaveUnread(&pb.TxnRequest{Success: []*pb.RequestOp{putOp("filler"), readLarge[0], readLarge[0]}})
	txn := ifAllowed()
	txn.Failure = readLarge[:1]
	_, err := f.send(txn, func() { f.put("allowed", nil); makeSomeRoom() })
	revision, applied := requestid.AppliedAt(err)
	if !applied && status.Code(err) != codes.ResourceExhausted { // a slow machine may make room too late
		t.Errorf("it got %v", err)
	}
	f.requireWritten(revision)
}
