package etcdapi_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/storage/etcdsnap"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
	"github.com/cairn-kv/cairn/internal/storage/values"
	"github.com/cairn-kv/cairn/test/known"
)

// npm's client repeats any call that is Unavailable, and has no ids.
func TestOnlyAWriteWithAnIDIsInvitedToAskAgainForItsResponse(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for several seconds")
	}
	n := historytest.Start(t, historytest.Options{RecentBytes: 1})
	n.Put("large", strings.Repeat("o", 1000))
	n.Bucket.Disturb(func() error { return errors.New("the bucket is down") })
	n.Restart()
	f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNodeOver(t, nil, n.History)}, etcdapi.Options{})
	txn := &pb.TxnRequest{Success: []*pb.RequestOp{
		{Request: &pb.RequestOp_RequestPut{RequestPut: putOf("a")}},
		{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("large")}}},
	}}
	for ctx, want := range map[context.Context]codes.Code{t.Context(): codes.AlreadyExists, requestid.Attach(t.Context(), requestID(1), false): codes.Unavailable} {
		err := failure(f.kv().Txn(ctx, txn))
		if _, applied := requestid.AppliedAt(err); !applied || status.Code(err) != want {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

// This befalls a node that is paused in the middle of a read.
func TestAReadOfThePresentIsNotCalledCompactedBecauseItsValueWentMeanwhile(t *testing.T) {
	old, get := strings.Repeat("o", 1000), &pb.RangeRequest{Key: []byte("a")}
	gets := []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: get}}}
	isOld := []*pb.Compare{{Key: get.Key, Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte(old)}}}
	for name, txn := range map[string]*pb.TxnRequest{"range": nil, "txn": {Success: gets}, "compare": {Compare: isOld, Failure: gets}} {
		n := historytest.Start(t, historytest.Options{RecentBytes: 1})
		answer := make(chan struct{})
		n.Put("a", old)
		n.Bucket.Disturb(func() error { <-answer; return nil })
		n.Restart()
		f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNodeOver(t, nil, n.History)}, etcdapi.Options{})
		var (
			reading  sync.WaitGroup
			response *pb.RangeResponse
			err      error
		)
		reading.Go(func() {
			if txn == nil {
				response, err = f.kv().Range(t.Context(), get)
				return
			}
			var whole *pb.TxnResponse
			if whole, err = f.kv().Txn(t.Context(), txn); err == nil {
				response = whole.Responses[0].GetResponseRange()
			}
		})
		for n.History.ValueStats().FromBucket == 0 {
			runtime.Gosched()
		}
		n.Put("a", "new")
		n.Flush()
		n.Compact(n.Put("b", ""))
		n.Expire(n.Revision())
		close(answer)
		if reading.Wait(); err != nil || string(response.Kvs[0].Value) != "new" {
			t.Errorf("%s: %v, %v", name, response, err)
		}
	}
}

func TestASnapshotThatHasBegunOutlivesACompaction(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	// scratch has room for so many looks at it.
	scratch := func(looks int) *etcdsnap.Scratch {
		return &etcdsnap.Scratch{Dir: t.TempDir(), SpareBytes: func() (int64, error) {
			looks--
			return int64(max(0, looks+1)) << 30, nil
		}}
	}
	hanging, looks := scratch(0), 0
	hanging.Disk.Timeout, hanging.SpareBytes = 200*time.Millisecond, func() (int64, error) {
		if looks++; looks > 3 {
			<-t.Context().Done()
		}
		return 1 << 30, nil
	}
	roomy, littleMemory := values.Options{MemoryBytes: 128 << 20}, quota.Limits{quota.Bytes: 32 << 20}
	for name, c := range map[string]struct {
		cache values.Options
		etcdapi.Options
	}{
		"the cache is full, and the file in memory":    {},
		"the cache is full, and the file on the disk":  {values.Options{}, etcdapi.Options{Limits: littleMemory, Scratch: scratch(1000)}},
		"the cache is wiped, and the file on the disk": {values.Options{Dir: t.TempDir()}, etcdapi.Options{Limits: littleMemory, Scratch: scratch(1000)}},
		"the disk fills": {roomy, etcdapi.Options{Limits: littleMemory, Scratch: scratch(5)}},
		"the disk hangs": {roomy, etcdapi.Options{Limits: littleMemory, Scratch: hanging}},
	} {
		t.Run(name, func(t *testing.T) { saveAcrossACompaction(t, 40, c.cache, c.Options) })
	}
	saveAcrossACompaction(t, 100, roomy, etcdapi.Options{Limits: littleMemory, Scratch: scratch(0)}) // only the cache has room
}

func TestASnapshotOutlivesACompactionThoughTheNodeHasNoRoomForIt(t *testing.T) {
	known.Bug(t, "N39", "has been compacted")
	full := &etcdsnap.Scratch{Dir: t.TempDir(), SpareBytes: func() (int64, error) { return 0, nil }}
	saveAcrossACompaction(t, 100, values.Options{}, etcdapi.Options{Limits: quota.Limits{quota.Bytes: 32 << 20}, Scratch: full})
}

func saveAcrossACompaction(t *testing.T, keys int, cache values.Options, o etcdapi.Options) {
	const valueBytes = 256 << 10 // forty are twice what is loaded or sent ahead of the client
	n := historytest.Start(t, historytest.Options{RecentBytes: 1, Values: cache})
	putAll := func(letter string) {
		for k := range keys {
			n.Put(fmt.Sprint(k), strings.Repeat(letter, valueBytes))
		}
		n.Flush()
	}
	putAll("o")
	n.Restart() // so that the values are in the bucket alone
	f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNodeOver(t, nil, n.History)}, o)
	conn := must(grpc.NewClient(f.address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10)))
	defer conn.Close()
	stream := must(pb.NewMaintenanceClient(conn).Snapshot(t.Context(), new(pb.SnapshotRequest)))
	file := must(stream.Recv()).Blob
	putAll("n")
	n.Compact(n.Put("b", ""))
	n.Expire(n.Revision())
	if cache.Dir != "" {
		for _, f := range must(os.ReadDir(cache.Dir)) {
			_ = os.Truncate(filepath.Join(cache.Dir, f.Name()), 0) // it may have been swept
		}
	}
	for {
		r, err := stream.Recv()
		if err == io.EOF {
			break
		}
		file = append(file, must(r, err).Blob...)
	}
	if old := strings.Count(string(file), strings.Repeat("o", valueBytes)); old != keys {
		t.Errorf("the file has %d of the %d values", old, keys)
	}
}

func TestAStreamOfThePresentThatHasSentNothingIsNotCalledCompacted(t *testing.T) {
	for name, first := range map[string]func(fixture) error{
		"list": func(f fixture) error {
			r, err := must(f.kv().RangeStream(t.Context(), &pb.RangeRequest{Key: []byte("a")})).Recv()
			if err == nil && string(r.RangeResponse.Kvs[0].Value) != "new" {
				t.Errorf("the list has %v", r)
			}
			return err
		},
		"snapshot": func(f fixture) error {
			return failure(must(pb.NewMaintenanceClient(dialFrom(t, 1, f.address)).Snapshot(t.Context(), new(pb.SnapshotRequest))).Recv())
		},
	} {
		n := historytest.Start(t, historytest.Options{RecentBytes: 1})
		answer := make(chan struct{})
		n.Put("a", strings.Repeat("o", 1000))
		n.Bucket.Disturb(func() error { <-answer; return nil })
		n.Restart()
		f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNodeOver(t, nil, n.History)}, etcdapi.Options{})
		ended := make(chan error, 1)
		go func() { ended <- first(f) }()
		for n.History.ValueStats().FromBucket == 0 {
			runtime.Gosched()
		}
		n.Put("a", "new")
		n.Flush()
		n.Compact(n.Put("b", ""))
		n.Expire(n.Revision())
		close(answer)
		if err := <-ended; err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestListsThatShareMemoryEachGetTheirOwnValues(t *testing.T) {
	const keys, readers = 120, 6
	n := historytest.Start(t, historytest.Options{RecentBytes: 1, Values: values.Options{MemoryBytes: 128 << 20}})
	value := func(k int) string { return strings.Repeat(fmt.Sprintf("%03d", k), 1+k%7*3000) }
	for k := range keys {
		n.Put(fmt.Sprintf("%03d", k), value(k))
	}
	for n.Restart(); !n.History.Warm(); { // so that they are in the cache alone
		time.Sleep(time.Millisecond)
	}
	kv := serveFaulty(t, apitest.Faulty{Node: apitest.NewNodeOver(t, nil, n.History)}, etcdapi.Options{}).kv()
	var reading sync.WaitGroup
	for first := range readers {
		reading.Go(func() {
			for range 4 {
				r := &pb.RangeRequest{Key: fmt.Appendf(nil, "%03d", first), RangeEnd: []byte{0}}
				got := must(kv.Range(t.Context(), r)).Kvs
				for stream := must(kv.RangeStream(t.Context(), r)); len(got) < 2*(keys-first); {
					got = append(got, must(stream.Recv()).RangeResponse.Kvs...)
				}
				for i, kv := range got {
					if string(kv.Value) != value(first+i%(keys-first)) {
						t.Errorf("%s has another value", kv.Key)
					}
				}
			}
		})
	}
	reading.Wait()
}

func TestASnapshotIsSentWhileItsRevisionIsClaimed(t *testing.T) {
	const revision = 0x0123456789ab
	claimed, claim := context.WithTimeout(t.Context(), time.Minute)
	defer claim()
	f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNode(t)}, etcdapi.Options{FileRevision: func(context.Context, int64, bool) int64 {
		<-claimed.Done()
		return revision
	}})
	for k := range 8 {
		must(f.Put(t.Context(), fmt.Sprint(k), strings.Repeat("v", 256<<10)))
	}
	stream := must(pb.NewMaintenanceClient(f.ActiveConnection()).Snapshot(t.Context(), new(pb.SnapshotRequest)))
	file := must(stream.Recv()).Blob
	if claimed.Err() != nil {
		t.Fatal("the first piece waited for the claim")
	}
	claim()
	for r, err := stream.Recv(); err != io.EOF; r, err = stream.Recv() {
		file = append(file, must(r, err).Blob...)
	}
	database := file[:len(file)-sha256.Size]
	if sum := sha256.Sum256(database); !bytes.HasSuffix(file, sum[:]) || !bytes.Contains(database, binary.BigEndian.AppendUint64(nil, revision)) {
		t.Error("the file lacks its hash or its revision")
	}
}
