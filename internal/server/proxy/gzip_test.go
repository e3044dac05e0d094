package proxy_test

import (
	"bytes"
	"compress/gzip"
	"crypto/rand"
	"encoding/binary"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	grpcgzip "google.golang.org/grpc/encoding/gzip"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/proxy"
)

// callPacked sends a message that says it is in gzip, and returns the response's frames and its error.
func callPacked(t *testing.T, address, path string, packed []byte) (body []byte, failure string) {
	body = append(binary.BigEndian.AppendUint32([]byte{1}, uint32(len(packed))), packed...)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+address+path, bytes.NewReader(body))
	must(t, err)
	request.Header = http.Header{"Content-Type": {"application/grpc"}, "Grpc-Encoding": {"gzip"}}
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	response, err := transport.RoundTrip(request)
	must(t, err)
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	must(t, err)
	return body, response.Header.Get("Grpc-Message") + response.Trailer.Get("Grpc-Message")
}

func gzipped(t *testing.T, m proto.Message) []byte {
	plain, err := proto.Marshal(m)
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	must(t, err)
	must(t, errorOf(w.Write(plain)))
	must(t, w.Close())
	return packed.Bytes()
}

func TestCallsAndStreamsWorkInGzipAndTheirSizeIsLimitedOnceUnpacked(t *testing.T) {
	t.Parallel()
	node, ctx, packing, key := apitest.NewNode(t), t.Context(), grpc.UseCompressor(grpcgzip.Name), []byte("k")
	_, direct := node.Serve(t, node, etcdapi.Options{})
	for _, address := range []string{direct, start(t, proxy.Config{Endpoints: []string{direct}})} {
		conn := connect(t, address)
		events, err := pb.NewWatchClient(conn).Watch(ctx, packing)
		must(t, err)
		must(t, events.Send(createRequest(&pb.WatchCreateRequest{Key: key})))
		must(t, errorOf(events.Recv()))
		for _, value := range [][]byte{nil, []byte(strings.Repeat(rand.Text(), 100)), make([]byte, 1<<20)} {
			must(t, errorOf(pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: key, Value: value}, packing)))
			read, err := pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: key}, packing)
			must(t, err)
			heard, err := events.Recv()
			if must(t, err); !bytes.Equal(read.Kvs[0].Value, value) || !bytes.Equal(heard.Events[0].Kv.Value, value) {
				t.Errorf("a value of %d bytes has changed", len(value))
			}
		}
		if body, failure := callPacked(t, address, pb.KV_Range_FullMethodName, gzipped(t, &pb.RangeRequest{Key: key})); failure != "" || body[0] != 1 || len(body) > 1<<14 {
			t.Errorf("a megabyte of zeros has come in %d bytes: %s", len(body), failure)
		}

		huge, small := gzipped(t, &pb.PutRequest{Key: key, Value: make([]byte, 4<<20)}), gzipped(t, &pb.PutRequest{Key: key})
		before := node.History.Current().Revision()
		for want, packed := range map[string][]byte{
			"after decompression larger than max": huge,
			"size that it gives":                  binary.LittleEndian.AppendUint32(slices.Clone(huge[:len(huge)-4]), 100),
			"invalid checksum":                    slices.Concat(small[:len(small)-8], []byte("sums"), small[len(small)-4:]),
			"invalid header":                      slices.Concat([]byte("no"), small),
			"too short":                           {},
		} {
			if _, failure := callPacked(t, address, pb.KV_Put_FullMethodName, packed); !strings.Contains(failure, want) || node.History.Current().Revision() != before {
				t.Errorf("got %q, want %q and no change", failure, want)
			}
		}
	}
}
