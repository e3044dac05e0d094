package history_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/history"
)

func liveHeap() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

// Each round replaces 200 leases or permissions, writes one key, and leaves a list and a stream at that revision.
func TestOldStatesKeepNothingOfEntriesThatChangeNoKey(t *testing.T) {
	permission := func(op auth.Op, n int64) store.Command {
		return store.Command{Kind: store.KindAuth, Auth: &auth.Change{Op: op, Role: "r", Permission: &authpb.Permission{Key: fmt.Append(nil, n)}}}
	}
	for name, replace := range map[string]func(n int64) [2]store.Command{
		"leases": func(n int64) [2]store.Command {
			return [2]store.Command{{Kind: store.KindRevoke, Lease: n}, {Kind: store.KindGrant, Lease: n, TTL: 100}}
		},
		"permissions": func(n int64) [2]store.Command {
			return [2]store.Command{permission(auth.RevokePermission, n), permission(auth.GrantPermission, n)}
		},
	} {
		h := history.New(archive.New(memory.New(time.Now), archive.Options{}), history.Options{})
		h.Reset(store.Empty())
		do := func(commands ...store.Command) {
			for _, c := range commands {
				if _, body := h.Current().Decide(store.Proposal{Command: c}, entry.Stamp{}); body != nil {
					h.Publish(h.Current().Apply(entry.Next(h.Current().Position(), 1, entry.Stamp{}, *body)))
				}
			}
		}
		do(store.Command{Kind: store.KindAuth, Auth: &auth.Change{Op: auth.AddRole, Role: "r"}})
		const rounds, roundBytesMax = 200, 4 << 10
		before := liveHeap()
		for range rounds {
			for n := range int64(200) {
				both := replace(n + 1)
				do(both[:]...)
			}
			do(store.Put(&pb.PutRequest{Key: []byte("k")}))
			h.KeepForNextPage(h.Current(), true)
			defer h.Hold(h.Current()).Release()
		}
		if grown := liveHeap() - before; grown > rounds*roundBytesMax {
			t.Errorf("%s: each old state keeps %d bytes", name, grown/rounds)
		}
		if h.AtHand(2) == nil {
			t.Errorf("%s: the old states are gone", name)
		}
	}
}
