package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	election "go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

const secret = "SECRET" // in every value and password

func key(i int) []byte { return fmt.Appendf(nil, "k/%02d", i) }

func (r *run) value(rng *rand.Rand) []byte {
	return fmt.Appendf(nil, "%s%d%s", secret, rng.Uint64(), strings.Repeat("v", []int{0, 0, 300, 3000}[rng.IntN(4)]))
}

func (r *run) someRange(rng *rand.Rand) *pb.RangeRequest {
	from := rng.IntN(60)
	near := func() int64 { return max(0, r.confirmed.Load()-rng.Int64N(200)) * rng.Int64N(2) }
	return &pb.RangeRequest{Key: key(from), RangeEnd: key(from + 1 + rng.IntN(20)), Limit: rng.Int64N(8), CountOnly: rng.IntN(10) == 0,
		SortOrder: pb.RangeRequest_SortOrder(1 + rng.IntN(2)), SortTarget: pb.RangeRequest_SortTarget(rng.IntN(5)), MinModRevision: near(), MaxCreateRevision: near()}
}

func (r *run) someTxn(rng *rand.Rand, depth int) *pb.TxnRequest {
	q := &pb.TxnRequest{}
	for range rng.IntN(3) {
		from, near := rng.IntN(60), r.confirmed.Load()-rng.Int64N(100)
		c := []*pb.Compare{
			{Target: pb.Compare_VERSION, TargetUnion: &pb.Compare_Version{Version: rng.Int64N(5)}},
			{Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: near}},
			{Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: near}},
			{Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: r.value(rng)}},
			{Target: pb.Compare_LEASE, TargetUnion: &pb.Compare_Lease{Lease: r.lease.Load() * rng.Int64N(2)}},
		}[rng.IntN(5)]
		c.Key, c.RangeEnd, c.Result = key(from), key(from+1+rng.IntN(3)), pb.Compare_CompareResult(rng.IntN(4))
		q.Compare = append(q.Compare, c)
	}
	for _, branch := range []*[]*pb.RequestOp{&q.Success, &q.Failure} {
		for range 1 + rng.IntN(3) {
			op, at := &pb.RequestOp{}, rng.IntN(60)
			switch n := rng.IntN(12); {
			case n < 5:
				put := &pb.PutRequest{Key: key(at), Value: r.value(rng), PrevKv: n < 2, Lease: r.lease.Load() * rng.Int64N(2)}
				if rng.IntN(12) == 0 {
					put.IgnoreLease, put.Lease = true, 0
				}
				if rng.IntN(12) == 0 {
					put.IgnoreValue, put.Value = true, nil
				}
				op.Request = &pb.RequestOp_RequestPut{RequestPut: put}
			case n < 6:
				op.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key(at), RangeEnd: key(at + 2), PrevKv: true}}
			case n < 9 && depth > 0:
				op.Request = &pb.RequestOp_RequestTxn{RequestTxn: r.someTxn(rng, depth-1)}
			default:
				op.Request = &pb.RequestOp_RequestRange{RequestRange: r.someRange(rng)}
			}
			*branch = append(*branch, op)
		}
	}
	return q
}

func (r *run) jsonTxn(ctx context.Context, to int, q *pb.TxnRequest) (*pb.TxnResponse, error) {
	body, _ := protojson.Marshal(q)
	request, _ := http.NewRequestWithContext(ctx, "POST", "http://"+r.addresses[to]+"/v3/kv/txn", bytes.NewReader(body))
	request.Header.Set("Authorization", r.root)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil || response.StatusCode != http.StatusOK {
		return nil, errors.Join(err, errors.New(string(body)))
	}
	got := &pb.TxnResponse{}
	return got, protojson.Unmarshal(body, got)
}

// transact sends a nested transaction, which either branch marks with a value of its own.
func (r *run) transact(ctx context.Context, rng *rand.Rand) {
	q, mark := r.someTxn(rng, 2), fmt.Sprint(rng.Uint64())
	marker := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("mark"), Value: []byte(mark)}}}
	q.Success, q.Failure = append(q.Success, marker), append(q.Failure, marker)
	to, floor, rule := rng.IntN(len(r.conns)), r.confirmed.Load(), "nested transaction"
	var got *pb.TxnResponse
	var err error
	if rng.IntN(3) == 0 {
		rule += " as JSON"
		got, err = r.jsonTxn(ctx, to, q)
	} else {
		got, err = pb.NewKVClient(r.conns[to]).Txn(ctx, q)
	}
	if err == nil {
		r.confirm(got.Header.Revision)
	} else {
		got, rule = nil, rule+" that failed"
	}
	refused := err != nil && slices.ContainsFunc([]string{"refused, not applied", "not found", "duplicate key"}, func(s string) bool { return strings.Contains(err.Error(), s) })
	r.later(rule, func(m *model) error {
		at := r.marks[mark]
		switch {
		case err != nil && len(at) == 0:
			return nil
		case refused || len(at) != 1 || at[0] <= floor || err == nil && at[0] != got.Header.Revision:
			return fmt.Errorf("applied at %v, begun after %d, answered with %v, %v", at, floor, got.GetHeader(), err)
		}
		return m.checkWrite(q, got, at[0])
	})
}

func (r *run) read(ctx context.Context, rng *rand.Rand) {
	q, floor := r.someRange(rng), r.confirmed.Load()
	if rng.IntN(3) == 0 {
		q.Revision = 1 + rng.Int64N(floor)
	}
	if got, err := pb.NewKVClient(r.any(rng)).Range(ctx, q); err == nil {
		r.later("sorted and filtered range", func(m *model) error {
			if q.Revision > 0 {
				return m.at(q.Revision).checkRange(q, got)
			}
			return errors.Join(fresh(got.Header, floor), m.at(got.Header.Revision).checkRange(q, got))
		})
	}
}

func fresh(h *pb.ResponseHeader, floor int64) error {
	if h.Revision < floor {
		return fmt.Errorf("revision %d after %d was confirmed", h.Revision, floor)
	}
	return nil
}

// turnLease lists the keys of the lease in use, and now and then replaces it.
func (r *run) turnLease(ctx context.Context, rng *rand.Rand) {
	id, floor := r.lease.Load(), r.confirmed.Load()
	if got, err := pb.NewLeaseClient(r.any(rng)).LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: id, Keys: true}); err == nil && id != 0 {
		r.later("keys of a lease", func(m *model) error {
			var want [][]byte
			for _, kv := range m.at(got.Header.Revision).span([]byte{0}, []byte{0}) {
				if kv.Lease == id {
					want = append(want, kv.Key)
				}
			}
			if slices.SortFunc(got.Keys, bytes.Compare); got.TTL <= 0 || !slices.EqualFunc(got.Keys, want, bytes.Equal) {
				return fmt.Errorf("%v, want %s", got, want)
			}
			return fresh(got.Header, floor)
		})
	}
	if rng.IntN(10) > 0 {
		return
	}
	next, err := pb.NewLeaseClient(r.any(rng)).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 3600})
	if err != nil {
		return
	}
	r.lease.Store(next.ID)
	_, err = pb.NewLeaseClient(r.any(rng)).LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: id})
	if list, failed := pb.NewLeaseClient(r.any(rng)).LeaseLeases(ctx, &pb.LeaseLeasesRequest{}); failed == nil {
		has := func(id int64) bool {
			return slices.ContainsFunc(list.Leases, func(l *pb.LeaseStatus) bool { return l.ID == id })
		}
		r.demand("list of leases", has(next.ID) && (err != nil || !has(id)), list)
	}
}

func (r *run) hash(ctx context.Context, rng *rand.Rand) {
	q := &pb.HashKVRequest{Revision: max(1, r.confirmed.Load()-rng.Int64N(500))}
	a, errA := pb.NewMaintenanceClient(r.any(rng)).HashKV(ctx, q)
	b, errB := pb.NewMaintenanceClient(r.any(rng)).HashKV(ctx, q)
	if errA == nil && errB == nil {
		r.demand("HashKV", a.Hash == b.Hash, q, a, b)
	}
}

func (r *run) signIn(ctx context.Context, rng *rand.Rand, user, password string) (string, error) {
	got, err := pb.NewAuthClient(r.any(rng)).Authenticate(as(ctx, ""), &pb.AuthenticateRequest{Name: user, Password: password})
	return got.GetToken(), err
}

// changePassword changes one, and tries it, the last one, and the newest and another of the tokens that have ended.
func (r *run) changePassword(ctx context.Context, rng *rand.Rand) {
	old, password := r.password, fmt.Sprint(secret, rng.Uint64())
	if _, err := pb.NewAuthClient(r.proxy()).UserChangePassword(ctx, &pb.AuthUserChangePasswordRequest{Name: "fickle", Password: password}); err != nil {
		return
	}
	if r.password = password; len(r.tokens) > 0 {
		for _, token := range []string{r.tokens[len(r.tokens)-1], r.tokens[rng.IntN(len(r.tokens))]} {
			_, err := pb.NewKVClient(r.any(rng)).Range(as(ctx, token), &pb.RangeRequest{Key: key(0)})
			r.demand("a token ends with its password", err != nil, "read")
			_, err = pb.NewKVClient(r.any(rng)).Put(as(ctx, token), &pb.PutRequest{Key: []byte("stolen")})
			r.demand("a token ends with its password", err != nil, "write")
		}
	}
	_, err := r.signIn(ctx, rng, "fickle", old)
	r.demand("an old password is refused", err != nil)
	token, err := r.signIn(ctx, rng, "fickle", password)
	if r.demand("a new password is taken", status.Code(err) != codes.InvalidArgument, err); err == nil {
		r.tokens = append(r.tokens, token)
		_, err := pb.NewKVClient(r.any(rng)).Range(as(ctx, token), &pb.RangeRequest{Key: key(0)})
		r.demand("a new token is taken", status.Code(err) != codes.Unauthenticated, err)
	}
}

// shareID has a second user resolve or use an id that root has used.
func (r *run) shareID(ctx context.Context, rng *rand.Rand) {
	id := fmt.Sprintf("%016x%016x-%d", rng.Uint64(), rng.Uint64(), r.confirmed.Load())
	ctx = metadata.AppendToOutgoingContext(ctx, "cairn-request-id", id)
	first, err := pb.NewKVClient(r.any(rng)).Put(ctx, &pb.PutRequest{Key: []byte("id/root")})
	if err != nil {
		return
	}
	if rng.IntN(2) == 0 { // which calls off the second user's own request
		var told wrapperspb.Int64Value
		err = r.any(rng).Invoke(as(ctx, r.other), "/cairn.v1.Outcome/Resolve", wrapperspb.String(id), &told)
		r.demand("another user cannot resolve an id", err != nil, id, told.Value)
	} else if second, err := pb.NewKVClient(r.any(rng)).Put(as(ctx, r.other), &pb.PutRequest{Key: []byte("id/other")}); err == nil {
		r.demand("another user's id is another request", second.Header.Revision > first.Header.Revision, id)
	}
	if again, err := pb.NewKVClient(r.any(rng)).Put(ctx, &pb.PutRequest{Key: []byte("id/root")}); err == nil {
		r.demand("a repeat gets its own user's answer", again.Header.Revision == first.Header.Revision, id)
	}
}

func winner(s state) (first *mvccpb.KeyValue) {
	for _, kv := range s.span([]byte("e/"), []byte("e0")) {
		if first == nil || kv.CreateRevision < first.CreateRevision {
			first = kv
		}
	}
	return first
}

// campaign wins an election through the proxy, proclaims at any node, resigns, and tries to proclaim once more.
func (r *run) campaign(ctx context.Context, rng *rand.Rand) {
	lease, err := pb.NewLeaseClient(r.proxy()).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 60})
	if err != nil {
		return
	}
	defer pb.NewLeaseClient(r.proxy()).LeaseRevoke(context.WithoutCancel(ctx), &pb.LeaseRevokeRequest{ID: lease.ID})
	won, err := election.NewElectionClient(r.proxy()).Campaign(ctx, &election.CampaignRequest{Name: []byte("e"), Lease: lease.ID, Value: r.value(rng)})
	if err != nil {
		return
	}
	q := &election.ProclaimRequest{Leader: won.Leader, Value: r.value(rng)}
	if got, err := election.NewElectionClient(r.any(rng)).Proclaim(ctx, q); err == nil {
		seen, err := election.NewElectionClient(r.any(rng)).Leader(ctx, &election.LeaderRequest{Name: []byte("e")})
		r.later("Proclaim and Leader", func(m *model) error {
			if kv := winner(m.at(got.Header.Revision)); !bytes.Equal(kv.GetValue(), q.Value) || kv.Lease != lease.ID || err == nil && !same(seen.Kv, kv) {
				return fmt.Errorf("revision %d", got.Header.Revision)
			}
			return nil
		})
	}
	if _, err := election.NewElectionClient(r.proxy()).Resign(ctx, &election.ResignRequest{Leader: won.Leader}); err == nil {
		_, err = election.NewElectionClient(r.any(rng)).Proclaim(ctx, q)
		r.demand("no Proclaim after Resign", err != nil)
	}
}

// observe demands of one stream through the proxy that it never ends, and tells of winners in their order.
func (r *run) observe(ctx context.Context) {
	stream, err := election.NewElectionClient(r.proxy()).Observe(ctx, &election.LeaderRequest{Name: []byte("e")})
	for last, told := (&mvccpb.KeyValue{}), int64(0); err == nil; {
		var got *election.LeaderResponse
		if got, err = stream.Recv(); err == nil {
			kv := got.Kv
			r.demand("Observe goes forwards", kv.CreateRevision > last.CreateRevision || kv.CreateRevision == last.CreateRevision && kv.ModRevision > last.ModRevision, kv.ModRevision, last.ModRevision)
			before, from := last, told
			last, told = kv, got.Header.Revision
			r.later("Observe tells of each winner", func(m *model) error {
				for at := from; from > 0 && at < got.Header.Revision; at++ {
					if !slices.ContainsFunc(m.events[at], func(e *mvccpb.Event) bool { return bytes.HasPrefix(e.Kv.Key, []byte("e/")) }) {
						continue
					}
					if missed := winner(m.at(at)); missed != nil && !same(missed, before) && !same(missed, kv) {
						return fmt.Errorf("it missed %s at %d", missed.Key, at)
					}
				}
				if !same(winner(m.at(got.Header.Revision)), kv) {
					return fmt.Errorf("%s of %d at %d", kv.Key, kv.ModRevision, got.Header.Revision)
				}
				return nil
			})
		}
	}
	r.demand("Observe stays open", ctx.Err() != nil, err)
}

func (r *run) save(ctx context.Context, rng *rand.Rand) {
	floor := r.confirmed.Load()
	stream, err := pb.NewMaintenanceClient(r.any(rng)).Snapshot(ctx, &pb.SnapshotRequest{})
	var file []byte
	for err == nil {
		var got *pb.SnapshotResponse
		got, err = stream.Recv()
		file = append(file, got.GetBlob()...)
	}
	if path := filepath.Join(r.dir, fmt.Sprint("snapshot", len(r.heirs))); err == io.EOF && os.WriteFile(path, file, 0o600) == nil {
		r.heirs = append(r.heirs, heir{"import", []string{"import", path, "--bucket"}, floor, r.probe(ctx)})
	}
}
