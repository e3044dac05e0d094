package record

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	h "promises/history"
)

// Original stands for the run's own cluster among those that an heir follows.
func (r *Recorder) Original() *h.Heir {
	return &h.Heir{Name: "the run's cluster", Seen: r.witnessed.Load()}
}

// VisitHeir reads a cluster that a tool has made, writes to it, and resumes a watcher of each former one.
// With a file's name it then saves a snapshot there, as one does to move out: the writers have stopped, and their leases run out.
func (r *Recorder) VisitHeir(ctx context.Context, endpoint string, heir *h.Heir, formers []*h.Heir, snapshot string) error {
	n, err := r.dial(endpoint, loadUser)
	if err != nil {
		return err
	}
	defer n.conn.Load().Close()
	state, err := readAll(ctx, r.cfg.Settle, n)
	if err != nil {
		return err
	}
	heir.KVs = state.Steps[0].KVs
	ctx, cancel := context.WithTimeout(ctx, replayTimeout)
	defer cancel()
	// Each heir writes more than the last, and so passes the watchers of one that began at the same revision.
	results := make([]h.Result, 100*len(formers))
	var writers sync.WaitGroup
	for i := range results {
		writers.Go(func() { results[i] = n.call(ctx, plain(r.put(fmt.Sprint(h.HeirKeys, i)))) })
	}
	writers.Wait()
	for _, res := range results {
		if res.Outcome != h.OK {
			return errors.New("a put failed: " + res.Err)
		}
		heir.Revs, heir.Seen = append(heir.Revs, res.Rev), max(heir.Seen, res.Rev)
	}
	for _, former := range formers {
		resumed := h.Resumed{Of: former.Name, From: former.Seen + 1}
		if resumed.First, err = n.firstNews(ctx, h.Everything, resumed.From); err != nil {
			return err
		}
		heir.Resumed = append(heir.Resumed, resumed)
	}
	if snapshot == "" {
		return nil
	}
	return r.moveOut(ctx, endpoint, n, heir, snapshot)
}

// firstNews returns the first event or error of a watch, or nil if it stays silent.
func (n *node) firstNews(ctx context.Context, f h.Filter, from int64) (*h.Message, error) {
	ctx, cancel := context.WithTimeout(ctx, watchPatience)
	defer cancel()
	stream, err := pb.NewWatchClient(n.conn.Load()).Watch(ctx)
	if err != nil {
		return nil, err
	}
	_ = stream.Send(n.watchRequest(&h.Session{Filter: f, From: from})) // Recv reports the cause
	for {
		resp, err := stream.Recv()
		if over(ctx) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		if m := n.message(resp); len(m.Events) > 0 || m.Canceled || m.Compacted > 0 {
			m.Events = m.Events[:min(1, len(m.Events))]
			return m, nil
		}
	}
}

func (r *Recorder) moveOut(ctx context.Context, endpoint string, n *node, heir *h.Heir, snapshot string) error {
	grant, step := n.call(ctx, &h.Op{Kind: h.Grant, TTL: 6}), r.put(h.HeirKeys+"leased")
	step.Lease = grant.Lease
	put := n.call(ctx, plain(step))
	if text := cmp.Or(grant.Err, put.Err); text != "" {
		return errors.New(text)
	}
	if err := r.save(ctx, endpoint, snapshot); err != nil {
		return fmt.Errorf("saving a snapshot: %w", err)
	}
	for sleep(ctx, 100*time.Millisecond) {
		if res := n.call(ctx, plain(h.Step{Do: h.Get, Key: step.Key})); res.Outcome == h.OK && res.Steps[0].Count == 0 {
			heir.Seen = res.Rev
			return nil
		}
	}
	return errors.New("a lease did not expire")
}

func (r *Recorder) save(ctx context.Context, endpoint, path string) error {
	n, err := r.dial(endpoint, rootUser)
	if err != nil {
		return err
	}
	defer n.conn.Load().Close()
	stream, err := pb.NewMaintenanceClient(n.conn.Load()).Snapshot(ctx, &pb.SnapshotRequest{})
	var file []byte
	for err == nil {
		var piece *pb.SnapshotResponse
		piece, err = stream.Recv()
		file = append(file, piece.GetBlob()...)
	}
	if err != io.EOF {
		return err
	}
	return os.WriteFile(path, file, 0o600)
}
