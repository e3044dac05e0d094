package abuse

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/cairn-kv/cairn/internal/base/certs/certstest"
	"github.com/cairn-kv/cairn/internal/base/wait"
)

// A rawClient writes HTTP/2's frames by hand, and ignores all that it is sent. It also
// ignores errors, since the node may hang up at any time.
type rawClient struct {
	*http2.Framer
	block   bytes.Buffer
	encoder *hpack.Encoder
	lastID  uint32
	closed  chan struct{}
}

func newRawClient(conn net.Conn) *rawClient { return newCountingClient(conn, nil) }

// newCountingClient also counts the frames of headers that it gets, unless headers is nil.
func newCountingClient(conn net.Conn, headers *atomic.Int32) *rawClient {
	c := &rawClient{Framer: http2.NewFramer(conn, nil), closed: make(chan struct{})}
	go func() {
		for framer := http2.NewFramer(nil, conn); headers != nil; {
			if frame, err := framer.ReadFrame(); err != nil {
				break
			} else if frame.Header().Type == http2.FrameHeaders {
				headers.Add(1)
			}
		}
		_, _ = io.Copy(io.Discard, conn)
		close(c.closed)
	}()
	_, _ = io.WriteString(conn, http2.ClientPreface)
	c.encoder = hpack.NewEncoder(&c.block)
	_ = c.WriteSettings()
	return c
}

// call opens a stream, announces a message, and sends data as its beginning.
func (c *rawClient) call(path string, announced int, data []byte, header ...hpack.HeaderField) {
	c.block.Reset()
	for _, f := range [][2]string{{":method", "POST"}, {":scheme", "http"}, {":path", path}, {"content-type", "application/grpc"}} {
		_ = c.encoder.WriteField(hpack.HeaderField{Name: f[0], Value: f[1]})
	}
	for _, f := range header {
		_ = c.encoder.WriteField(f)
	}
	c.lastID += 1 + c.lastID%2
	_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: c.lastID, BlockFragment: c.block.Bytes(), EndHeaders: true})
	for part := range slices.Chunk(append(binary.BigEndian.AppendUint32([]byte{0}, uint32(announced)), data...), 16<<10) {
		_ = c.WriteData(c.lastID, false, part)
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
					client, data := newRawClient(must(g.dialFrom(host))), make([]byte, c.sent)
					for range c.streams {
						client.call(c.path, c.announced, data)
					}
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
			_, _ = io.WriteString(must(g.dialFrom(byte(2+i%2))), request) // the node may hang up
		}
		g.withstand(func(context.Context) {})
	}, "--max-inflight-bytes", "64MiB")
}

func TestConnectionsThatSayNothing(t *testing.T) {
	withAndWithoutUsers(t, func(g target) {
		for i := range 600 {
			newRawClient(must(g.dialFrom(byte(1 + i%6))))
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

// A batchingConn makes one system call for many frames.
type batchingConn struct {
	net.Conn
	batch *bufio.Writer
}

func (c batchingConn) Write(p []byte) (int, error) { return c.batch.Write(p) }

// flood has each of some connections send frames until the attack ends, and dials
// again if the node hangs up. The attacker shares the machine with the node and the
// bystander, so it wastes no processor time on a closed connection, or on a system call for each frame.
func (g target) flood(connections int, begin, send func(*rawClient)) {
	g.withstand(func(ctx context.Context) {
		g.repeat(ctx, connections, func() error {
			conn, err := g.dialFrom(2)
			if err != nil {
				return err
			}
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			defer conn.Close()
			c := newRawClient(batchingConn{conn, bufio.NewWriterSize(conn, 32<<10)})
			for begin(c); ; send(c) {
				select {
				case <-c.closed:
					return io.ErrClosedPipe
				default:
				}
			}
		})
	})
}

func TestSmallRequestsThatCostMuch(t *testing.T) {
	nothing := func(*rawClient) {}
	t.Run("transactions", func(t *testing.T) {
		txn := bytes.Repeat([]byte{0x12, 0}, 8000) // empty operations
		start(t, true).flood(200, nothing, func(c *rawClient) { c.call(pb.KV_Txn_FullMethodName, len(txn), txn) })
	})
	t.Run("headers", func(t *testing.T) {
		header := slices.Repeat([]hpack.HeaderField{{Name: "a-bin", Value: strings.Repeat("A", 3000)}}, 20) // each is one byte, once it is indexed
		start(t, true).flood(200, nothing, func(c *rawClient) { c.call(pb.KV_Range_FullMethodName, 0, nil, header...) })
	})
	// A connection that has made one user's call is no longer a stranger's.
	for name, known := range map[string]bool{"tokens": false, "tokens-after-a-good-one": true} {
		t.Run(name, func(t *testing.T) {
			g := start(t, true)
			md, _ := metadata.FromOutgoingContext(g.mallory(t.Context()))
			good := hpack.HeaderField{Name: rpctypes.TokenFieldNameGRPC, Value: md.Get(rpctypes.TokenFieldNameGRPC)[0]}
			token := []byte(good.Value)
			slices.Reverse(token[len(token)-60 : len(token)-50]) // which is in the signature
			forged := hpack.HeaderField{Name: good.Name, Value: string(token)}
			g.flood(200, func(c *rawClient) {
				if known {
					c.call(pb.KV_Range_FullMethodName, 0, nil, good)
				}
			}, func(c *rawClient) { c.call(pb.KV_Range_FullMethodName, 0, nil, forged) })
		})
	}
	t.Run("calls", func(t *testing.T) {
		start(t, false).flood(200, nothing, func(c *rawClient) { c.call(pb.KV_Range_FullMethodName, 0, nil) })
	})
	t.Run("settings", func(t *testing.T) {
		start(t, false).flood(16, func(c *rawClient) {
			for range 5000 {
				c.call(pb.Lease_LeaseKeepAlive_FullMethodName, 0, nil)
			}
		}, func(c *rawClient) {
			for size := range uint32(2) {
				_ = c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1<<20 + size})
			}
		})
	})
}

func TestReplayedTLSGreetings(t *testing.T) {
	ca := certstest.NewCA(t)
	own := ca.Issue("server")
	g := start(t, false, "--cert-file", own.CertFile, "--key-file", own.KeyFile)
	g.caFile = ca.CertFile
	client, server := net.Pipe()
	go tls.Client(client, ca.Client()).Handshake()
	greeting := make([]byte, 16<<10)
	greeting = greeting[:must(server.Read(greeting))]
	server.Close()
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}, Timeout: time.Second}
	g.withstand(func(ctx context.Context) {
		g.repeat(ctx, 4000, func() error {
			conn, err := dialer.DialContext(ctx, "tcp", g.leader.ClientAddress)
			if err != nil {
				return io.ErrClosedPipe // without the port, so that they add up
			}
			defer conn.Close()
			_ = conn.(*net.TCPConn).SetLinger(0) // or the ports would run out
			_, _ = conn.Write(greeting)
			_, _ = conn.Read(make([]byte, 1))
			return nil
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
