package store

import (
	"runtime"
	"slices"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// prefetchBatch is about as many reads as a processor has under way at once.
const prefetchBatch = 32

// lineBytes is what a processor fetches at a time.
const lineBytes = 64

// A Prefetcher brings into the processor's cache what writes will soon look up in a state, or in its successors.
// It changes no answer.
//
// Finding a key among millions is three waits for memory, each of which needs the one before. Those of
// different keys are independent, so a batch of them takes little longer than one.
type Prefetcher struct {
	state       *State
	keys        [prefetchBatch]keyHash
	nonces      [prefetchBatch]uint64
	nKeys, nIDs int
}

// Prefetcher returns one for s. Its user must call Flush.
func (s *State) Prefetcher() Prefetcher { return Prefetcher{state: s} }

// Proposals adds what deciding them will probably need.
func (f *Prefetcher) Proposals(proposals []*Proposal) {
	for batch := range slices.Chunk(proposals, prefetchBatch) {
		warmRequests(batch)
		for _, p := range batch {
			if f.nonce(p.ID.Nonce); p.Command.IsFolded() {
				f.key(p.Command.fold.key.in(p.Command.encoded))
			} else {
				f.txn(p.Command.Txn)
			}
		}
	}
}

// warmRequests reads the first compare and operations of each proposal, a level at a time. Another core decoded them.
func warmRequests(batch []*Proposal) {
	var (
		txns      [prefetchBatch]*pb.TxnRequest
		compares  [prefetchBatch]*pb.Compare
		ops       [prefetchBatch]*pb.RequestOp
		fallbacks [prefetchBatch]*pb.RequestOp
		puts      [prefetchBatch]*pb.PutRequest
		sum       byte
	)
	for _, p := range batch {
		sum += p.ID.Nonce[0] + byte(p.Command.Kind) + byte(len(p.Command.Tokens)+len(p.Caller.Name)+len(p.Command.encoded))
	}
	whole := 0
	for _, p := range batch {
		if p.Command.IsFolded() {
			sum += entry.WarmBytes(p.Command.encoded)
		} else {
			txns[whole], whole = p.Command.Txn, whole+1
		}
	}
	batch = batch[:whole]
	for i, txn := range txns[:len(batch)] {
		if len(txn.GetCompare()) > 0 {
			compares[i] = txn.Compare[0]
		}
		if len(txn.GetSuccess()) > 0 {
			ops[i] = txn.Success[0]
		}
		if len(txn.GetFailure()) > 0 {
			fallbacks[i] = txn.Failure[0]
		}
	}
	for i, op := range ops[:len(batch)] {
		if puts[i] = op.GetRequestPut(); fallbacks[i].GetRequest() != nil {
			sum++
		}
	}
	for i, put := range puts[:len(batch)] {
		for _, b := range [...][]byte{compares[i].GetKey(), put.GetKey()} {
			if len(b) > 0 {
				sum += b[0]
			}
		}
	}
	for i, put := range puts[:len(batch)] {
		sum += entry.WarmBytes(put.GetValue()) + byte(compares[i].GetModRevision()) + byte(len(compares[i].GetRangeEnd()))
	}
	runtime.KeepAlive(sum)
}

// txn adds the first keys that a transaction compares or puts. The cache would not hold those of many large ones.
func (f *Prefetcher) txn(txn *pb.TxnRequest) {
	compares, ops := txn.GetCompare(), txn.GetSuccess()
	for _, c := range compares[:min(len(compares), prefetchTxnKeysMax)] {
		f.key(c.GetKey())
	}
	for _, op := range ops[:min(len(ops), prefetchTxnKeysMax)] {
		if put := op.GetRequestPut(); put != nil {
			f.key(put.Key)
		}
	}
}

// prefetchTxnKeysMax is etcd's usual limit on a transaction's operations.
const prefetchTxnKeysMax = 128

// Entries adds what applying them will need.
func (f *Prefetcher) Entries(entries []*entry.Entry) {
	entry.Warm(entries)
	for _, e := range entries {
		f.entry(e)
	}
}

func (f *Prefetcher) entry(e *entry.Entry) {
	f.nonce(NonceOf(e))
	for i := range min(len(e.Changes), prefetchTxnKeysMax) {
		f.key(e.Changes[i].Key)
	}
}

func (f *Prefetcher) key(key []byte) {
	hash := hashKey(key)
	if f.nKeys > 0 && f.keys[f.nKeys-1] == hash {
		return
	}
	if f.nKeys == prefetchBatch {
		f.Flush()
	}
	f.keys[f.nKeys] = hash
	f.nKeys++
}

func (f *Prefetcher) nonce(nonce [16]byte) {
	if f.nIDs == prefetchBatch {
		f.Flush()
	}
	f.nonces[f.nIDs] = hashNonce(nonce)
	f.nIDs++
}

// Flush reads what has been added. No loop branches on what it reads itself, which would make it wait.
func (f *Prefetcher) Flush() {
	t, keys, nonces := &f.state.keys, f.keys[:f.nKeys], f.nonces[:f.nIDs]
	f.nKeys, f.nIDs = 0, 0
	if t.hints == nil || len(keys) < 2 {
		return
	}
	if open := f.state.requests.open.segment; open != nil {
		for _, hash := range nonces {
			open.slot(hash).Load()
		}
	}
	for _, hash := range keys {
		if set := t.hints.set(hash); set != nil {
			atomic.LoadUint64(&set[0])
		}
	}
	var cells [prefetchBatch]*cell
	toCopy := make([]*page, 0, prefetchBatch)
	for i, hash := range keys {
		at, found := t.hints.get(hash)
		if found {
			cells[i] = t.versions.cell(at)
		}
		if g := t.versions.generation; cells[i] != nil && !g.owns(at) {
			toCopy = append(toCopy, g.pages[at/pageCells].Load())
		}
	}
	var versions [prefetchBatch]*entry.KeyValue
	for i, c := range cells[:len(keys)] {
		if c != nil {
			versions[i] = c.version.Load()
		}
	}
	for _, p := range toCopy {
		for i := 0; p != nil && i < pageCells; i += lineBytes / cellBytes {
			p[i].write.Load()
		}
	}
	entry.WarmVersions(versions[:len(keys)])
}
