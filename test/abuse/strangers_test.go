package abuse

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/cairn-kv/cairn/internal/wait"
)

// halfSend opens streams that each announce a message, and send only some of it.
func halfSend(conn net.Conn, path string, streams, announced, sent int) {
	go io.Copy(io.Discard, conn)
	_, _ = io.WriteString(conn, http2.ClientPreface) // the node may hang up at any time
	framer := http2.NewFramer(conn, nil)
	_ = framer.WriteSettings()
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	message := append([]byte{0, byte(announced >> 24), byte(announced >> 16), byte(announced >> 8), byte(announced)}, make([]byte, sent)...)
	for i := range streams {
		block.Reset()
		for _, f := range [][2]string{{":method", "POST"}, {":scheme", "http"}, {":path", path}, {"content-type", "application/grpc"}} {
			_ = encoder.WriteField(hpack.HeaderField{Name: f[0], Value: f[1]})
		}
		id := uint32(2*i + 1)
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true})
		for rest := message; len(rest) > 0; rest = rest[min(len(rest), 16<<10):] {
			_ = framer.WriteData(id, false, rest[:min(len(rest), 16<<10)])
		}
	}
}

func TestMessagesThatAreNeverFinished(t *testing.T) {
	for _, c := range []struct {
		name, path               string
		hosts                    []byte
		streams, announced, sent int
		flags                    []string
	}{
		{"puts", pb.KV_Put_FullMethodName, []byte{1, 2}, 800, 2 << 20, 0, nil},
		{"watches", pb.Watch_Watch_FullMethodName, []byte{2}, 20_000, 16_000, 0, []string{"--max-inflight-bytes", "256MiB"}},
		{"nearly-whole", pb.KV_Put_FullMethodName, []byte{2, 3, 4, 5}, 100, 1 << 20, 1<<20 - 1, []string{"--max-inflight-bytes", "64MiB"}},
		{"nearly-whole-watches", pb.Watch_Watch_FullMethodName, []byte{2, 3}, 10_000, 16_000, 15_999, []string{"--max-inflight-bytes", "64MiB"}},
	} {
		t.Run(c.name, func(t *testing.T) {
			withAndWithoutUsers(t, func(g target) {
				for _, host := range c.hosts {
					halfSend(g.dialFrom(host), c.path, c.streams, c.announced, c.sent)
				}
				g.withstand(func(context.Context) {})
			}, c.flags...)
		})
	}
}

func TestBodiesThatAreNeverFinished(t *testing.T) {
	withAndWithoutUsers(t, func(g target) {
		request := fmt.Sprintf("POST /v3/kv/put HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n{\"key\":\"%s", 4<<20, strings.Repeat("a", 3<<20))
		for i := range 300 {
			_, _ = io.WriteString(g.dialFrom(byte(2+i%2)), request) // the node may hang up
		}
		g.withstand(func(context.Context) {})
	}, "--max-inflight-bytes", "64MiB")
}

func TestConnectionsThatSayNothing(t *testing.T) {
	withAndWithoutUsers(t, func(g target) {
		for i := range 600 {
			halfSend(g.dialFrom(byte(1+i%6)), "", 0, 0, 0)
		}
		g.withstand(func(context.Context) {})
	}, "--max-connections", "100")
}

func TestLargeTransactionsFromStrangers(t *testing.T) {
	n := 0
	txn := nest(func() *pb.RequestOp {
		if n++; n < 37_000 {
			return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{
				Key: fmt.Appendf(nil, "d%06d", n), RangeEnd: fmt.Appendf(nil, "d%06d~", n),
			}}}
		}
		return put(&pb.PutRequest{Key: fmt.Appendf(nil, "put/%010d", n)})
	}, 42, 42, 42)
	t.Run("grpc", func(t *testing.T) {
		withAndWithoutUsers(t, func(g target) {
			kv := pb.NewKVClient(g.dial())
			g.withstand(func(ctx context.Context) { g.repeat(ctx, 4, func() error { return errorOf(kv.Txn(ctx, txn)) }) })
		})
	})
	t.Run("gateway", func(t *testing.T) {
		g, body := start(t, true), must(protojson.Marshal(&pb.TxnRequest{Success: txn.Success[8:34]}))
		g.withstand(func(ctx context.Context) {
			g.repeat(ctx, 4, func() error {
				url := "http://" + g.leader.ClientAddress + "/v3/kv/txn"
				response, err := http.DefaultClient.Do(must(http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))))
				if err != nil {
					return io.ErrClosedPipe // without the port, so that they add up
				}
				defer response.Body.Close()
				return fmt.Errorf("%s", response.Status)
			})
		})
	})
}

func TestGuessedPasswords(t *testing.T) {
	g := start(t, true)
	auth := pb.NewAuthClient(g.dial())
	g.withstand(func(ctx context.Context) {
		g.repeat(ctx, 5000, func() error {
			return errorOf(auth.Authenticate(ctx, &pb.AuthenticateRequest{Name: "bystander", Password: "guess"}))
		})
	})
}

func TestSocketsOnThePeerPort(t *testing.T) {
	for name, greeting := range map[string]string{"silent": "", "one-byte": "\x16"} {
		t.Run(name, func(t *testing.T) {
			g := start(t, false)
			restarted := g.Others(g.leader)[0]
			restarted.Kill()
			var dialled atomic.Int64
			g.withstand(func(ctx context.Context) {
				var flood sync.WaitGroup
				defer flood.Wait()
				hold := func() error {
					conn, err := new(net.Dialer).DialContext(ctx, "tcp", g.Nodes()[dialled.Add(1)%3].PeerAddress)
					if err == nil {
						defer conn.Close()
						defer context.AfterFunc(ctx, func() { conn.Close() })()
						_, _ = io.WriteString(conn, greeting)
						_, _ = io.Copy(io.Discard, conn) // until the node hangs up
					}
					return nil
				}
				flood.Go(func() { g.repeat(ctx, 3*300, hold) })
				_ = wait.Sleep(ctx, *length/6)
				if err := restarted.Start(); err != nil {
					t.Error(err)
				} else if err := restarted.AwaitReady(ctx); err != nil {
					t.Error(err)
				}
			})
		})
	}
}
