package proxy_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sync/errgroup"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/proxy"
)

// dialDeaf opens a connection that gives its streams no window, which gRPC's own client cannot do.
func dialDeaf(t *testing.T, address string) (put func()) {
	conn, err := net.Dial("tcp", address)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	go io.Copy(io.Discard, conn)
	must(t, errorOf(io.WriteString(conn, http2.ClientPreface)))
	framer := http2.NewFramer(conn, nil)
	must(t, framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	var headers bytes.Buffer
	encoder := hpack.NewEncoder(&headers)
	for _, h := range [][2]string{{":method", "POST"}, {":scheme", "http"}, {":path", pb.KV_Put_FullMethodName}, {"content-type", "application/grpc"}} {
		must(t, encoder.WriteField(hpack.HeaderField{Name: h[0], Value: h[1]}))
	}
	id := uint32(1)
	return func() {
		must(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: headers.Bytes(), EndHeaders: true}))
		must(t, framer.WriteData(id, true, []byte{0, 0, 0, 0, 3, 0x0a, 1, 'k'})) // a put of k
		id += 2
	}
}

func TestACallerThatWritesAndNeverReadsGetsNoOtherAtItsAddressRefused(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	node := apitest.NewNode(t)
	_, direct := node.Serve(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		time.Sleep(500 * time.Millisecond) // so that the writes wait here, and not for a processor
		return node.Submit(ctx, p)
	}}, etcdapi.Options{})
	address := start(t, proxy.Config{Endpoints: []string{direct}})
	kv, putUnread := pb.NewKVClient(connect(t, address)), dialDeaf(t, address)
	heavy, ctx := errgroup.WithContext(t.Context())
	end := time.Now().Add(10 * time.Second)
	for range 3000 {
		heavy.Go(func() (err error) {
			for err == nil && time.Now().Before(end) {
				_, err = kv.Put(ctx, &pb.PutRequest{Key: key})
			}
			return err
		})
	}
	for ; ctx.Err() == nil && time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		for range 20 {
			putUnread()
		}
	}
	if err := heavy.Wait(); err != nil {
		t.Errorf("the caller that reads was told %v", err)
	}
}
