package store

import (
	"crypto/sha256"
	"encoding/binary"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/format/codec"
)

// A sight is a digest of what a transaction's response shows, which its receipt keeps.
//
// A repeat's response is built from the copy at hand, at the revision that the first copy saw. Anyone can send
// another request under an old id, so compacted values are shown only to a copy that has the first one's sight.
// The leader has let that one read just those values. The zero sight shows none.
//
// A grant has a sight only if it took its spare lease id, and that id is then the sight.
type sight [16]byte

// sightOf returns the sight of p under the verdict v. It leaves out the values that p puts, which may be large.
// It covers the nonce and the revision, so that two requests which were made to share one would serve only once.
func sightOf(p *Proposal, v Result) sight {
	c := &p.Command
	if c.Kind == KindGrant && c.Lease == p.SpareLease {
		return sightOfSpare(c.Lease)
	}
	if c.Kind != KindTxn || v.Refusal != Accepted || p.NoClientID || ShowsNoValues(c.Transaction(), v) {
		return sight{}
	}
	b := appendInt(append(make([]byte, 0, 256), p.ID.Nonce[:]...), v.Revision)
	sum := sha256.Sum256(appendShown(b, branch(c.Transaction(), v.Succeeded)))
	return sight(sum[:len(sight{})])
}

func sightOfSpare(lease int64) (s sight) {
	binary.LittleEndian.PutUint64(s[:], uint64(lease))
	return s
}

// spare returns the lease id that sightOfSpare has put in s, or 0.
func (s sight) spare() int64 {
	if lease := int64(binary.LittleEndian.Uint64(s[:])); s == sightOfSpare(lease) {
		return lease
	}
	return 0
}

// appendShown appends all of ops that decides which stored keys and values their responses have.
func appendShown(b []byte, ops []*pb.RequestOp) []byte {
	b = appendInt(b, int64(len(ops)))
	for _, op := range ops {
		switch op := op.GetRequest().(type) {
		case *pb.RequestOp_RequestRange:
			b = appendMessage(append(b, opRange), op.RequestRange)
		case *pb.RequestOp_RequestPut:
			r := op.RequestPut
			b = codec.AppendBytes(append(b, opPut), r.Key)
			b = codec.AppendBool(codec.AppendBool(codec.AppendBool(b, r.PrevKv), r.IgnoreValue), r.IgnoreLease)
		case *pb.RequestOp_RequestDeleteRange:
			b = appendMessage(append(b, opDelete), op.RequestDeleteRange)
		case *pb.RequestOp_RequestTxn:
			b = appendInt(append(b, opTxn), int64(len(op.RequestTxn.GetCompare())))
			for _, c := range op.RequestTxn.GetCompare() {
				b = appendMessage(b, c)
			}
			b = appendShown(appendShown(b, op.RequestTxn.GetSuccess()), op.RequestTxn.GetFailure())
		default:
			b = append(b, 0)
		}
	}
	return b
}

// appendMessage appends m behind its length.
func appendMessage(b []byte, m proto.Message) []byte {
	b, err := proto.MarshalOptions{}.MarshalAppend(appendInt(b, int64(proto.Size(m))), m)
	if err != nil {
		panic("store: cannot encode an operation: " + err.Error())
	}
	return b
}

// ShowsCompacted reports whether the response to p may show revisions that have been compacted.
// p is a transaction that was accepted with the verdict v, and s has come that far.
func (s *State) ShowsCompacted(p *Proposal, v Result) bool {
	if p.ID.IsZero() {
		return true
	}
	first := s.requests.find(p.ID)
	if first == nil { // then the verdict was on this very copy, unless its receipt has been forgotten
		return p.ID.Since >= s.requests.floor
	}
	return first.sight != sight{} && first.sight == sightOf(p, v)
}
