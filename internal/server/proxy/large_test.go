package proxy_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/frontend"
	"github.com/cairn-kv/cairn/internal/server/proxy"
)

// The gateway writes whatever it holds as one chunk of HTTP/1.1, so the largest chunk shows the most that it has held.
func TestAHugeRevisionReachesAJSONWatcherAsOneMessageThatIsNeverHeldWhole(t *testing.T) {
	t.Parallel()
	const keys, valueBytes = 60, 100 << 10
	limits := quota.Limits{quota.Bytes: 16 << 20}
	for _, route := range []string{"node", "proxy"} {
		node := apitest.NewNode(t)
		do := func(c store.Command) { must(t, errorOf(node.Submit(t.Context(), store.Proposal{Command: c}))) }
		for i := range keys {
			do(store.Put(&pb.PutRequest{Key: fmt.Appendf(nil, "a%02d", i), Value: bytes.Repeat([]byte{byte(i)}, valueBytes)}))
		}
		do(store.DeleteRange(&pb.DeleteRangeRequest{Key: []byte("a"), RangeEnd: []byte("b")}))
		_, address := node.Serve(t, node, etcdapi.Options{Limits: limits})
		if route == "proxy" {
			address = start(t, proxy.Config{Endpoints: []string{address}, API: frontend.Options{Limits: limits}})
		}
		socket, err := net.Dial("tcp", address)
		must(t, err)
		defer socket.Close()
		request, err := http.NewRequest(http.MethodPost, "http://"+address+"/v3/watch",
			strings.NewReader(fmt.Sprintf(`{"create_request": {"key": "YQ==", "range_end": "Yg==", "prev_kv": true, "start_revision": %d}}`, keys+2)))
		must(t, err)
		must(t, request.Write(socket))
		in, body, largest := bufio.NewReader(socket), new(bytes.Buffer), int64(0)
		for line := ""; line != "\r\n"; {
			line, err = in.ReadString('\n')
			must(t, err)
		}
		next := func() *pb.WatchResponse {
			for !bytes.Contains(body.Bytes(), []byte("\n")) {
				line, err := in.ReadString('\n')
				must(t, err)
				size, err := strconv.ParseInt(strings.TrimSpace(line), 16, 64)
				must(t, err)
				must(t, errorOf(io.CopyN(body, in, size)))
				must(t, errorOf(in.Discard(len("\r\n"))))
				largest = max(largest, size)
			}
			line, _ := body.ReadBytes('\n')
			var message struct{ Result json.RawMessage }
			r := new(pb.WatchResponse)
			must(t, json.Unmarshal(line, &message))
			must(t, protojson.Unmarshal(message.Result, r))
			return r
		}
		next()
		deletion := next()
		if len(deletion.Events) != keys || deletion.Fragment || deletion.Header.Revision != keys+2 || largest > keys*valueBytes/2 {
			t.Fatalf("at the %s, %d events came with the header %v, in chunks of up to %d bytes", route, len(deletion.Events), deletion.Header, largest)
		}
		for i, e := range deletion.Events {
			if !bytes.Equal(e.PrevKv.Value, bytes.Repeat([]byte{byte(i)}, valueBytes)) {
				t.Errorf("at the %s, event %d has another value", route, i)
			}
		}
		if do(store.Put(&pb.PutRequest{Key: []byte("a")})); len(next().Events) != 1 {
			t.Errorf("at the %s, the watch does not go on", route)
		}
	}
}

// The node's responses never end, so a proxy that asked for room only once it had them would take them all in.
func TestAProxyTakesInNoMoreOfLargeListsThanItHasRoomFor(t *testing.T) {
	t.Parallel()
	const readers, limit, listBytes = 10, 8 << 20, 3 << 20
	node := apitest.NewNode(t)
	for i := range 3 {
		must(t, errorOf(node.Submit(t.Context(), store.Proposal{Command: store.Put(&pb.PutRequest{Key: []byte{'a', byte(i)}, Value: make([]byte, listBytes/3)})})))
	}
	var calledOff atomic.Int32
	release := make(chan struct{})
	address := front(t, serveAltered(t, node, func(*etcdapi.Cluster) {}), 100, func(w http.ResponseWriter, r *http.Request, pass http.Handler) {
		defer func() {
			if r.Context().Err() != nil {
				calledOff.Add(1)
			}
		}()
		if pass.ServeHTTP(w, r); r.URL.Path == pb.KV_Range_FullMethodName {
			select {
			case <-r.Context().Done():
			case <-release:
			}
		}
	})
	c := dial(t, clientv3.Config{}, start(t, proxy.Config{Endpoints: []string{address}, API: frontend.Options{Limits: quota.Limits{quota.Bytes: limit}}}))
	var lists errgroup.Group
	for range readers {
		lists.Go(func() error {
			r, err := c.Get(t.Context(), "a", clientv3.WithPrefix())
			if err == nil && len(r.Kvs) != 3 {
				err = fmt.Errorf("a list has %d keys", len(r.Kvs))
			}
			return err
		})
	}
	for began := time.Now(); calledOff.Load() < readers-limit/listBytes && time.Since(began) < 15*time.Second; {
		time.Sleep(10 * time.Millisecond)
	}
	if close(release); calledOff.Load() < readers-limit/listBytes {
		t.Errorf("it took in %d lists at once", readers-calledOff.Load())
	}
	must(t, lists.Wait())
}
