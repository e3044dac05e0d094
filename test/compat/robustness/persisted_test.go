package robustness

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/tests/v3/robustness/model"
	"go.etcd.io/etcd/tests/v3/robustness/report"
	"go.uber.org/zap"

	"github.com/cairn-kv/cairn/bucket/s3"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/compat/target"
)

// persistedRequests stops the cluster and returns the history that it stored.
// Without one, etcd's validation silently skips watches and past reads.
func persistedRequests(t *testing.T, cluster target.Cluster) (requests []model.EtcdRequest) {
	if etcd, ok := cluster.(*target.Etcd); ok {
		requests, err := report.PersistedRequests(zap.NewNop(), etcd.Stop())
		require.NoError(t, err)
		return requests
	}
	cairn := cluster.(*target.Cairn)
	cairn.Stop()
	state := store.Empty()
	for _, e := range entriesInBucket(t, cairn.BucketURL()) {
		before := state
		state, _ = state.Apply(e)
		for _, id := range leasesOnlyIn(state, before) {
			requests = append(requests, model.EtcdRequest{Type: model.LeaseGrant, LeaseGrant: &model.LeaseGrantRequest{LeaseID: id}})
		}
		// The checker takes a deletion for the one that a client sent for that key, and
		// dates other requests by it. So the keys that go with a lease must not look like one.
		revoked := leasesOnlyIn(before, state)
		for _, id := range revoked {
			requests = append(requests, model.EtcdRequest{Type: model.LeaseRevoke, LeaseRevoke: &model.LeaseRevokeRequest{LeaseID: id}})
		}
		if len(e.Changes) > 0 && len(revoked) == 0 {
			requests = append(requests, asTransaction(e.Changes))
		}
		if state.Compacted() != before.Compacted() {
			requests = append(requests, model.EtcdRequest{Type: model.Compact, Compact: &model.CompactRequest{Revision: state.Compacted()}})
		}
	}
	return requests
}

func leasesOnlyIn(state, other *store.State) (ids []int64) {
	for lease := range state.Leases() {
		if _, shared := other.Lease(lease.ID); !shared {
			ids = append(ids, lease.ID)
		}
	}
	return ids
}

// entriesInBucket returns the whole log. The bucket keeps it, compacted or not,
// for the restore period.
func entriesInBucket(t *testing.T, url string) (entries []*entry.Entry) {
	ctx := clustertest.Context(t)
	bucket, err := s3.Open(ctx, url)
	require.NoError(t, err)
	stored := archive.New(bucket, archive.Options{})
	head, err := stored.CurrentHead(ctx)
	require.NoError(t, err)
	chunks, err := stored.AllChunks(ctx, head.Manifest)
	require.NoError(t, err)
	for _, chunk := range chunks {
		blocks, err := stored.FetchChunk(ctx, chunk)
		require.NoError(t, err)
		for _, block := range blocks {
			records, err := block.Records(nil)
			require.NoError(t, err)
			for _, record := range records {
				entries = append(entries, record.Entry)
			}
		}
	}
	return entries
}

// asTransaction returns a request with the effect of one revision. Cairn logs
// effects, where etcd logs requests.
func asTransaction(changes []entry.KeyValue) model.EtcdRequest {
	txn := &model.TxnRequest{}
	for _, kv := range changes {
		op := model.EtcdOperation{Type: model.DeleteOperation, Delete: model.DeleteOptions{Key: string(kv.Key)}}
		if !kv.Deleted() {
			op = model.EtcdOperation{Type: model.PutOperation, Put: model.PutOptions{Key: string(kv.Key), Value: model.ToValueOrHash(string(kv.Value.Bytes())), LeaseID: kv.Lease}}
		}
		txn.OperationsOnSuccess = append(txn.OperationsOnSuccess, op)
	}
	return model.EtcdRequest{Type: model.Txn, Txn: txn}
}
