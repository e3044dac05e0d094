package etcdapi

import (
	"encoding/binary"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/kv/store"
)

// A writeStock is the memory of the writes that begin together. A small one that succeeds needs no other:
// its command stays folded (see store.Unfolder), and its response is encoded straight into the connection's buffer.
type writeStock struct {
	store.Unfolder
	left     int // calls, with the present one
	writes   []promptWrite
	requests []byte
}

// neighboursMax writes share a block, which the slowest of them keeps alive.
const neighboursMax = 16

var writeStocks = sync.Pool{New: func() any { return new(writeStock) }}

func (k *writeStock) write() *promptWrite {
	if len(k.writes) == 0 {
		k.writes = make([]promptWrite, min(k.left, neighboursMax))
	}
	w := &k.writes[0]
	k.writes = k.writes[1:]
	return w
}

// keep copies a request.
func (k *writeStock) keep(request []byte) []byte {
	n := len(request)
	if n > store.FoldedBytesMax {
		return append([]byte(nil), request...)
	}
	if len(k.requests) < n {
		k.requests = make([]byte, n*min(k.left, neighboursMax))
	}
	kept := k.requests[:n:n]
	k.requests = k.requests[copy(kept, request):]
	return kept
}

func (k *writeStock) release() {
	k.writes = nil // or it would keep those alive that have been used
	writeStocks.Put(k)
}

// unfolded returns the message that a promptWrite's request stands for.
func unfolded(request any) any {
	if c, is := request.(*store.Command); is {
		return c.Transaction()
	}
	return request
}

// A foldedSuccess is a folded write that has been carried out, as the grpcserver.Appender of its response.
type foldedSuccess promptWrite

func (w *foldedSuccess) AppendTo(b []byte) []byte {
	c, revision := w.server.backend.Cluster(), uint64(w.verdict.RevisionAfter())
	const header, succeeded, responses, responsePut = 1, 2, 3, 2 // the fields of a TxnResponse, and of a ResponseOp

	b, start := beginMessage(b, header)
	for i, number := range [...]uint64{c.ID, c.Self, revision, uint64(c.Epoch)} {
		b = appendNumber(b, byte(i+1), number)
	}
	if endMessage(b, start); w.rpc.Method() == pb.KV_Put_FullMethodName {
		return b
	}
	b, op := beginMessage(appendNumber(b, succeeded, 1), responses)
	b, put := beginMessage(b, responsePut)
	b, start = beginMessage(b, header)
	b = appendNumber(b, 3, revision)
	endMessage(b, start)
	endMessage(b, put)
	endMessage(b, op)
	return b
}

// beginMessage begins a field that will have under 128 bytes.
func beginMessage(b []byte, field byte) (_ []byte, start int) {
	return append(b, field<<3|2, 0), len(b) + 2
}

func endMessage(b []byte, start int) { b[start-1] = byte(len(b) - start) }

func appendNumber(b []byte, field byte, number uint64) []byte {
	if number == 0 {
		return b
	}
	return binary.AppendUvarint(append(b, field<<3), number)
}
