package etcdapi_test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/limit"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/replica"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

// A yesNode gives every write one verdict at once, and applies none.
type yesNode struct {
	*apitest.Node
	verdict  store.Result
	finished func([]*replica.Call, bool)
}

func (n *yesNode) Submit(ctx context.Context, p store.Proposal) (store.Result, error) {
	if p.Command.Kind != store.KindTxn {
		return n.Node.Submit(ctx, p)
	}
	return n.verdict, nil
}

func (n *yesNode) Start(calls []*replica.Call) {
	for _, call := range calls {
		call.Verdict = n.verdict
	}
	n.finished(calls, true)
}

func (n *yesNode) Cancel(*replica.Call) error               { return nil }
func (n *yesNode) OnFinished(f func([]*replica.Call, bool)) { n.finished = f }

// BenchmarkSmallCalls counts all that a node does for a call but replicate it, and next to nothing of the client's.
func BenchmarkSmallCalls(b *testing.B) {
	key := []byte("alice/machines/0123456/heartbeat")
	put := &pb.PutRequest{Key: key, Value: make([]byte, 200)}
	swap := store.Put(put).Txn
	swap.Compare = []*pb.Compare{{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: 1 << 30}}}
	swap.Failure = []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}}
	for _, c := range []struct {
		name, path                   string
		request                      proto.Message
		fails, token, hasID, limited bool
	}{
		{name: "swap", path: pb.KV_Txn_FullMethodName, request: swap},
		{name: "swap with token and id", path: pb.KV_Txn_FullMethodName, request: swap, token: true, hasID: true},
		{name: "swap under 100 limits", path: pb.KV_Txn_FullMethodName, request: swap, limited: true},
		{name: "failed swap", path: pb.KV_Txn_FullMethodName, request: swap, fails: true},
		{name: "put", path: pb.KV_Put_FullMethodName, request: put},
		{name: "get", path: pb.KV_Range_FullMethodName, request: &pb.RangeRequest{Key: key}},
	} {
		b.Run(c.name, func(b *testing.B) {
			node := &yesNode{Node: populated(b)}
			revision := must(node.Node.Submit(b.Context(), store.Proposal{Command: store.Put(put)})).RevisionAfter()
			node.verdict = store.Result{Revision: revision, Wrote: !c.fails, Succeeded: !c.fails}
			for i := 0; c.limited && i < 100; i++ {
				change := &limit.Change{Subject: limit.Subject{Name: fmt.Sprintf("alice/machines/01234%02d", i)}, Amounts: [limit.Measures]int64{1e9, 1e9, 0, 1e9, 1e12, 1e12}}
				must(node.Node.Submit(b.Context(), store.Proposal{Command: store.Command{Kind: store.KindLimit, Limit: change}}))
			}
			_, address := node.Serve(b, node, etcdapi.Options{})
			headers := []string{":method", "POST", ":scheme", "http", ":path", c.path, ":authority", address, "content-type", "application/grpc",
				"user-agent", "grpc-go/1.85.0", "te", "trailers", "client-api-version", "3.7.4"}
			if c.token {
				administer(node.Node, enable)
				signedIn := must(pb.NewAuthClient(dialFrom(b, 1, address)).Authenticate(b.Context(), &pb.AuthenticateRequest{Name: "alice", Password: "alice"}))
				headers = append(headers, "token", signedIn.Token)
			}
			pipeline(b, address, must(proto.Marshal(c.request)), func(i int) []string {
				all := append(headers[:len(headers):len(headers)], "grpc-timeout", fmt.Sprint(59999999-i%997, "u"))
				if c.hasID {
					all = append(all, requestid.IDKey, fmt.Sprintf("%032x-1@alice", i+1), requestid.RepeatKey, requestid.Sole)
				}
				return all
			})
		})
	}
}

// pipeline makes b.N calls, 64 at a time, from frames that it has made beforehand. Those can be sent again,
// since they refer only to what they have themselves put in HPACK's table.
func pipeline(b *testing.B, address string, request []byte, headers func(i int) []string) {
	const batchCalls, batchesMax = 64, 256
	var batches [][]byte
	var frames, block bytes.Buffer
	framer, encoder := http2.NewFramer(&frames, nil), hpack.NewEncoder(&block)
	for i := range batchCalls * batchesMax {
		block.Reset()
		for field := range slices.Chunk(headers(i), 2) {
			encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
		}
		framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndHeaders: true})
		framer.WriteData(1, true, append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(request))), request...))
		if (i+1)%batchCalls == 0 {
			batches = append(batches, bytes.Clone(frames.Bytes()))
			frames.Reset()
		}
	}
	conn := must(net.Dial("tcp", address))
	defer conn.Close()
	io.WriteString(conn, http2.ClientPreface)
	framer, in := http2.NewFramer(conn, nil), bufio.NewReaderSize(conn, 64<<10)
	framer.WriteSettings()
	framer.WriteWindowUpdate(0, math.MaxInt32-65535)

	b.ReportAllocs()
	b.ResetTimer()
	before, id := processTime(), uint32(1)
	for sent := 0; sent < b.N; sent += batchCalls {
		batch := batches[sent/batchCalls%batchesMax]
		for rest := batch; len(rest) > 0; rest = rest[9+binary.BigEndian.Uint32(rest)>>8:] {
			if binary.BigEndian.PutUint32(rest[5:], id); http2.FrameType(rest[3]) == http2.FrameData {
				id += 2
			}
		}
		must(conn.Write(batch))
		for ended, answered := 0, 0; ended < batchCalls; {
			header := must(in.Peek(9))
			switch kind := http2.FrameType(header[3]); {
			case kind == http2.FrameData:
				answered++
			case kind == http2.FrameHeaders && http2.Flags(header[4]).Has(http2.FlagHeadersEndStream):
				if ended++; ended > answered {
					b.Fatal("a call has failed")
				}
			}
			must(in.Discard(9 + int(binary.BigEndian.Uint32(header)>>8)))
		}
	}
	b.ReportMetric(float64(processTime()-before)/float64(b.N), "cpu-ns/op")
}

func processTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
