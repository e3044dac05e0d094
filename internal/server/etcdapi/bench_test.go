package etcdapi_test

import (
	"context"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/kv/store"
)

// BenchmarkCompareAndSet counts the client's work too. Use -cpu 1, or it measures waking.
func BenchmarkCompareAndSet(b *testing.B) {
	b.Run("anonymous", func(b *testing.B) { compareAndSet(b.Context(), b, serve(b)) })
	b.Run("with a token", func(b *testing.B) {
		f := serveUsers(b)
		compareAndSet(f.as("alice"), b, f)
	})
}

func compareAndSet(ctx context.Context, b *testing.B, f fixture) {
	key, seen := []byte("alice/task"), new(pb.Compare_ModRevision)
	txn := store.Put(&pb.PutRequest{Key: key, Value: make([]byte, 1024)}).Txn
	txn.Compare = []*pb.Compare{{Key: key, Target: pb.Compare_MOD, TargetUnion: seen}}
	b.ReportAllocs()
	for kv := f.kv(); b.Loop(); {
		seen.ModRevision = must(kv.Txn(ctx, txn)).Header.Revision
	}
}
