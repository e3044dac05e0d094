package recovery

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"math/big"
	"math/bits"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// undoAfter runs `cairn undo`, and confirms it after meanwhile has run. It returns what was printed from then on.
func (s *scene) undoAfter(meanwhile func(), args ...string) (string, error) {
	cmd := s.command(s.ctx, append([]string{"undo", "--bucket", s.BucketURL()}, args...)...)
	cmd.Stderr = s.t.Output()
	typed, err := cmd.StdinPipe()
	s.must(err)
	pipe, err := cmd.StdoutPipe()
	s.must(err)
	s.must(cmd.Start())
	output := bufio.NewReader(pipe)
	for line := ""; !strings.HasPrefix(line, "Back to"); {
		if line, err = output.ReadString('\n'); err != nil {
			s.t.Fatalf("it showed no plan, and ended with %v", cmd.Wait())
		}
	}
	meanwhile()
	fmt.Fprintln(typed, "yes")
	rest, _ := io.ReadAll(output)
	return string(rest), cmd.Wait()
}

func TestUndoPutsAPrefixBackAndSparesWhatChangesMeanwhile(t *testing.T) {
	s := startLoss(t, 3)
	c := clustertest.Client(t, s.Endpoints()...)
	do := func(ops ...clientv3.Op) int64 {
		response, err := c.Txn(s.ctx).Then(ops...).Commit()
		s.must(err)
		return response.Header.Revision
	}
	read := func() (map[string]string, int64) {
		response, err := c.Get(s.ctx, "/", clientv3.WithPrefix())
		s.must(err)
		all := map[string]string{}
		for _, kv := range response.Kvs {
			all[string(kv.Key)] = fmt.Sprint(string(kv.Value), kv.Lease)
		}
		return all, response.Header.Revision
	}
	var leases [2]clientv3.LeaseID
	for i := range leases {
		granted, err := c.Grant(s.ctx, 1000)
		s.must(err)
		leases[i] = granted.ID
		do(clientv3.OpPut(fmt.Sprint("/a/leased", i), "held", clientv3.WithLease(granted.ID)))
	}
	for i := range 12 {
		var puts []clientv3.Op
		for j := range 100 {
			puts = append(puts, clientv3.OpPut(fmt.Sprintf("/a/%02d/%02d", i, j), strings.Repeat(fmt.Sprint(i, j), j*2)))
		}
		do(puts...)
	}
	do(clientv3.OpPut("/a/large", strings.Repeat("x", 1<<20)))
	want, good := read()
	then := time.Now()
	for time.Now().UnixMilli() <= then.UnixMilli()+1 { // entries are stamped in milliseconds
		time.Sleep(time.Millisecond)
	}

	do(clientv3.OpDelete("/a/03", clientv3.WithRange("/a/05")), clientv3.OpDelete("/a/l", clientv3.WithPrefix()), clientv3.OpPut("/a/11/99", "wrong"),
		clientv3.OpPut("/a/00/01", "wrong"), clientv3.OpPut("/a/new", "wrong"), clientv3.OpPut("/a0", "outside"))
	_, err := c.Revoke(s.ctx, leases[1])
	s.must(err)
	watched, bad := read()
	_, err = c.Compact(s.ctx, bad)
	s.must(err)
	endpoints := "--endpoints=" + strings.Join(s.Endpoints(), ",")

	said, err := s.cairn("no\n", "undo", "/a/", "--time", then.Format(time.RFC3339Nano), endpoints)
	if _, revision := read(); err == nil || revision != bad || !strings.Contains(said, "202 to create, 2 to update, 1 to delete, and 1 left out") {
		t.Fatalf("unconfirmed, it ended with %v at revision %d, after %d", err, revision, bad)
	}

	rest, err := s.undoAfter(func() { do(clientv3.OpPut("/a/00/01", "mended"), clientv3.OpPut("/a/03/00", "mended")) }, "/a/", "--revision", fmt.Sprint(good), endpoints)
	if err == nil || strings.Count(rest, "changed meanwhile") != 2 {
		t.Errorf("with two keys changed meanwhile it ended with %v: %s", err, rest)
	}
	want["/a/00/01"], want["/a/03/00"], want["/a0"] = "mended0", "mended0", "outside0"
	delete(want, "/a/leased1")
	got, last := read()
	if !maps.Equal(got, want) {
		t.Errorf("the %d keys are not the %d that were wanted", len(got), len(want))
	}
	for response := range c.Watch(s.ctx, "/", clientv3.WithPrefix(), clientv3.WithRev(bad+1)) {
		s.must(response.Err())
		for _, e := range response.Events {
			if watched[string(e.Kv.Key)] = fmt.Sprint(string(e.Kv.Value), e.Kv.Lease); e.Type == clientv3.EventTypeDelete {
				delete(watched, string(e.Kv.Key))
			}
		}
		if n := len(response.Events); n > 0 && response.Events[n-1].Kv.ModRevision == last {
			break
		}
	}
	if !maps.Equal(watched, want) {
		t.Error("a watcher did not arrive at the same keys")
	}

	other := strings.Replace(s.BucketURL(), "cluster", "other", 1)
	s.must(s.Init(s.ctx, other))
	if said, err := s.command(s.ctx, "undo", "/a/", "--revision=1", "--yes", endpoints, "--bucket", other).CombinedOutput(); err == nil || !strings.Contains(string(said), "--endpoints lead to") {
		t.Errorf("with another cluster's bucket it said %s", said)
	}
}

func TestUndoGoesOnPastDeadEndpointsLargePagesAndKeysThatAreRefused(t *testing.T) {
	const requestBytes = 100_000
	s := startQuick(t, 1, "--max-request-bytes", fmt.Sprint(requestBytes), "--max-inflight-bytes", "8MiB")
	c := clustertest.Client(t, s.Endpoints()...)
	put := func(key string, bytes int, options ...clientv3.OpOption) {
		_, err := c.Put(s.ctx, key, strings.Repeat("v", bytes), options...)
		s.must(err)
	}
	for i := range 120 {
		put(fmt.Sprint("/kept/", i), 90_000)
	}
	lease, err := c.Grant(s.ctx, 1000)
	s.must(err)
	put("/lost/a", requestBytes-30)
	put("/lost/b", 1)
	put("/lost/c", 1, clientv3.WithLease(lease.ID))
	put("/lost/\xff\x00", 1)
	deleted, err := c.Delete(s.ctx, "/lost/", clientv3.WithPrefix())
	s.must(err)
	good := fmt.Sprint("--revision=", deleted.Header.Revision-1)

	dead, err := s.ReserveAddress()
	s.must(err)
	if said, _ := s.cairn("", "undo", "/", good, "--endpoints", dead); !strings.Contains(said, "connection refused") {
		t.Error("it did not say why the endpoint gave no answer")
	}
	said, err := s.undoAfter(func() {
		_, err := c.Revoke(s.ctx, lease.ID)
		s.must(err)
	}, "", good, "--endpoints", dead+","+s.Endpoints()[0])
	if err == nil || !strings.Contains(said, `--max-request-bytes, and left alone: "/lost/a"`) || !strings.Contains(said, `lease, and left alone: "/lost/c"`) {
		t.Errorf("it ended with %v: %s", err, said)
	}
	back, err := c.Get(s.ctx, "/lost/", clientv3.WithPrefix())
	if s.must(err); len(back.Kvs) != 2 || string(back.Kvs[0].Key) != "/lost/b" || string(back.Kvs[1].Key) != "/lost/\xff\x00" {
		t.Errorf("it put back %v", back.Kvs)
	}
}

// collidingValues returns two large values that differ, and have one xxhash64. Bytes 32 to 39 make up for the first eight, whose lane they share.
func collidingValues() (good, bad []byte) {
	primes := [2]uint64{11400714785074694791, 14029467366897019727}
	lane := func(value []byte) uint64 {
		return bits.RotateLeft64(primes[0]+primes[1]+binary.LittleEndian.Uint64(value)*primes[1], 31) * primes[0]
	}
	good, bad = make([]byte, 4096), make([]byte, 4096)
	copy(good, "price=10")
	copy(bad, "price=99")
	inverse := new(big.Int).ModInverse(new(big.Int).SetUint64(primes[1]), new(big.Int).Lsh(big.NewInt(1), 64)).Uint64()
	binary.LittleEndian.PutUint64(bad[32:], (lane(good)-lane(bad))*inverse)
	return good, bad
}

func TestUndoComparesLargeValuesAndNotTheirChecksums(t *testing.T) {
	good, bad := collidingValues()
	if xxhash.Sum64(good) != xxhash.Sum64(bad) {
		t.Fatal("the values do not collide")
	}
	s := startQuick(t, 1)
	c := clustertest.Client(t, s.Endpoints()...)
	put := func(changed []byte) int64 {
		response, err := c.Txn(s.ctx).Then(clientv3.OpPut("/changed", string(changed)), clientv3.OpPut("/same", string(good))).Commit()
		s.must(err)
		return response.Header.Revision
	}
	revision := put(good)
	put(bad)
	said, err := s.cairn("", "undo", "/", "--revision", fmt.Sprint(revision), "--yes", "--endpoints", s.Endpoints()[0])
	s.must(err)
	now, err := c.Get(s.ctx, "/changed")
	if s.must(err); !bytes.Equal(now.Kvs[0].Value, good) || !strings.Contains(said, " 1 to update") {
		t.Errorf("the value begins %q, after: %s", now.Kvs[0].Value[:8], said)
	}
}

func TestUndoTakesLargeValuesAndKeepsWithinALowLimitOnOperations(t *testing.T) {
	s := startQuick(t, 1, "--max-request-bytes", "10MiB", "--max-txn-ops", "16")
	c, err := clientv3.New(clientv3.Config{Endpoints: s.Endpoints(), MaxCallSendMsgSize: 10 << 20})
	s.must(err)
	defer c.Close()
	const keys = 20
	for i := range keys {
		value := "v"
		if i == 9 {
			value = strings.Repeat(value, 3<<20)
		}
		_, err := c.Put(s.ctx, fmt.Sprint("/", i), value)
		s.must(err)
	}
	deleted, err := c.Delete(s.ctx, "/", clientv3.WithPrefix())
	s.must(err)
	_, err = s.cairn("", "undo", "/", "--revision", fmt.Sprint(deleted.Header.Revision-1), "--yes", "--endpoints", s.Endpoints()[0])
	s.must(err)
	back, err := c.Get(s.ctx, "/", clientv3.WithPrefix(), clientv3.WithCountOnly())
	if s.must(err); back.Count != keys {
		t.Errorf("%d keys are back", back.Count)
	}
}
