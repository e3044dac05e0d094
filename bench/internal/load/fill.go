package load

import (
	"bytes"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/sync/errgroup"

	"github.com/cairn-kv/cairn/bench/internal/wire"
	"github.com/cairn-kv/cairn/bench/internal/workload"
)

// A batch is well within etcd's limits of 128 operations and 1.5 MB.
const (
	batchKeysMax  = 64
	batchBytes    = 128 << 10
	batchesAtOnce = 96
)

// fillInBatches gives the keys their first values in order, with a transaction for each batch.
func (g *Generator) fillInBatches() error {
	g.fitProcessors(bulkRate)
	var writers errgroup.Group
	writers.SetLimit(batchesAtOnce)
	for k := workload.Key(0); int(k) < g.Fleet.Keys() && g.err() == nil; {
		var batch []*write
		for size := 0; int(k) < g.Fleet.Keys() && len(batch) < batchKeysMax && size < batchBytes; k++ {
			w := g.begin(k, g.Now())
			batch, size = append(batch, w), size+g.Fleet.Size(k, g.ledger.tag(w))
		}
		writers.Go(func() error {
			g.check(g.create(batch))
			return nil
		})
	}
	_ = writers.Wait()
	return g.err()
}

// create makes the first writes of some keys take effect together, exactly once.
func (g *Generator) create(batch []*write) error {
	first, before := g.Fleet.Name(batch[0].key), g.Revision()
	request := &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: first, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{}}},
		Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: first}}}},
	}
	for _, w := range batch {
		value := make([]byte, 0, g.Fleet.Size(w.key, g.ledger.tag(w)))
		request.Success = append(request.Success, wire.Put(g.Fleet.Name(w.key), g.Fleet.AppendValue(value, w.key, g.ledger.tag(w))))
	}
	var response pb.TxnResponse
	var repeated bool
	if err := g.callNoting(pb.KV_Txn_FullMethodName, request, &response, g.Patience, &repeated, false); err != nil {
		return err
	}
	revision := response.Header.GetRevision()
	if response.Succeeded {
		g.noteTerm(int64(response.Header.GetRaftTerm()))
	} else {
		var found []*mvccpb.KeyValue
		if len(response.Responses) == 1 {
			found = response.Responses[0].GetResponseRange().GetKvs()
		}
		if !repeated || len(found) != 1 || !bytes.Equal(found[0].Value, request.Success[0].GetRequestPut().Value) {
			return fmt.Errorf("creating %q failed, though nobody else wrote it", first)
		}
		revision = found[0].ModRevision
	}
	for _, w := range batch {
		if err := g.ledger.committed(w, revision); err != nil {
			return err
		}
		if err := g.confirm(w, before); err != nil {
			return err
		}
	}
	return nil
}
