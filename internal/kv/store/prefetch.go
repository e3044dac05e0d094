package store

import (
	"bytes"
	"runtime"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/base/prefetch"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A Fetch is one wait for memory that a write would have. Each needs what the one before has brought:
// another core decoded the write, and finding its key among millions is three more.
//
// So whoever has a line of writes starts one Fetch for each of the next few, and carries out the first
// meanwhile. None changes an answer, and any may be left out or made in an earlier state.
type Fetch int8

// The fetches, in order.
const (
	fetchWrite Fetch = iota
	fetchBytes
	fetchOperations
	fetchHints
	fetchCells
	fetchVersions
	// Fetches is how many there are.
	Fetches
)

// prefetchKeysMax is etcd's usual limit on a transaction's operations. The cache would not hold the keys of several larger ones.
const prefetchKeysMax = 128

func firstFew[T any](all []T) []T { return all[:min(len(all), prefetchKeysMax)] }

// PrefetchProposal starts a fetch for deciding p.
func (s *State) PrefetchProposal(f Fetch, p *Proposal) {
	switch f {
	case fetchWrite:
		prefetch.Object(p)
	case fetchBytes:
		prefetch.As[wholeTxn](p.Command.Txn)
		prefetch.Slice(p.Command.encoded)
	case fetchOperations:
		s.prefetchReceipt(p.ID.Nonce)
		prefetchOperations(p.Command.Txn)
	default:
		var compared []byte
		for _, c := range firstFew(p.Command.Txn.GetCompare()) {
			compared = c.GetKey()
			s.keys.prefetch(f, compared)
		}
		for _, op := range firstFew(p.Command.Txn.GetSuccess()) {
			if put := op.GetRequestPut(); put != nil && !bytes.Equal(put.Key, compared) {
				s.keys.prefetch(f, put.Key)
			}
		}
	}
}

// prefetchOperations asks for a little more than each, which is where DecodeTxn puts what it points to.
func prefetchOperations(txn *pb.TxnRequest) {
	for _, c := range firstFew(txn.GetCompare()) {
		prefetch.As[wholeCompare](c)
	}
	for _, op := range firstFew(txn.GetSuccess()) {
		prefetch.As[wholeOp[pb.RequestOp_RequestPut, pb.PutRequest]](op)
	}
	for _, op := range firstFew(txn.GetFailure()) {
		prefetch.Object(op)
	}
}

// PrefetchEntry starts a fetch for applying e.
func (s *State) PrefetchEntry(f Fetch, e *entry.Entry) {
	switch f {
	case fetchWrite:
		prefetch.Object(e)
	case fetchBytes:
		prefetch.Slice(e.Changes)
		prefetch.Slice(e.Effects)
	case fetchOperations:
		if len(e.Effects) > len(RequestID{}.Nonce) && e.Effects[0] == tagReceipt {
			s.prefetchReceipt([16]byte(e.Effects[1:]))
		}
		for i := range firstFew(e.Changes) {
			kv := &e.Changes[i]
			prefetch.Slice(kv.Key)
			if !kv.Value.Large() {
				prefetch.Slice(kv.Value.Bytes())
			}
		}
	default:
		for i := range firstFew(e.Changes) {
			s.keys.prefetch(f, e.Changes[i].Key)
		}
	}
}

func (s *State) prefetchReceipt(nonce [16]byte) {
	if open := &s.requests.open; open.segment != nil {
		prefetch.Object(open.slot(hashNonce(nonce)))
		prefetch.Object(&open.receipts[min(int(open.to)+int(Fetches), len(open.receipts)-1)])
	}
}

// prefetch starts one of the last three fetches.
func (t *keyTable) prefetch(f Fetch, key []byte) {
	if t.hints == nil {
		return
	}
	hash := hashKey(key)
	if f == fetchHints {
		prefetch.Object(t.hints.set(hash))
		return
	}
	at, found := t.hints.get(hash)
	switch p := t.versions.page(at); {
	case !found || p == nil:
	case f == fetchVersions:
		prefetch.As[versionAndKey](p[at%pageCells].version.Load())
	default:
		prefetch.Object(p) // of which a generation's first write to it makes a copy
	}
}

// A versionAndKey is as long as a version with a usual key, which lies behind it.
type versionAndKey struct {
	_ entry.KeyValue
	_ [64]byte
}

// warm reads versions, of which any may be nil, and their keys.
func warm(versions []*entry.KeyValue) {
	var sum int64
	for _, kv := range versions {
		if kv != nil {
			sum += int64(len(kv.Key)) + kv.Lease
		}
	}
	for _, kv := range versions {
		if kv != nil && len(kv.Key) > 0 {
			sum += int64(kv.Key[len(kv.Key)-1])
		}
	}
	runtime.KeepAlive(sum)
}
