package calls

import (
	"bytes"
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// create asks for a watch of the caller's keys, from a revision or from now, and returns its id.
func (c *caller) create(stream pb.Watch_WatchClient, revision int64) (int64, error) {
	create := &pb.WatchCreateRequest{Key: []byte(c.own), RangeEnd: end([]byte(c.own)), StartRevision: revision}
	_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}) // Recv reports the cause
	r, err := stream.Recv()
	return r.GetWatchId(), expect(r, err, r.GetCreated() && !r.Canceled)
}

// watch is create on a stream of its own, which lasts as long as ctx.
func (c *caller) watch(ctx context.Context, revision int64) (pb.Watch_WatchClient, error) {
	stream, err := pb.NewWatchClient(c.conn).Watch(ctx)
	if err == nil {
		_, err = c.create(stream, revision)
	}
	return stream, err
}

var openWatch = simply(func(c *caller) error {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	_, err := c.watch(ctx, 0)
	return err
})

func createAndCancel(c *caller) (func() error, error) {
	stream, err := pb.NewWatchClient(c.conn).Watch(c.ctx)
	return func() error {
		id, err := c.create(stream, 0)
		if err != nil {
			return err
		}
		_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: id}}})
		r, err := stream.Recv()
		return expect(r, err, r.GetCanceled() && r.WatchId == id)
	}, err
}

func replay(c *caller) (func() error, error) {
	s := c.ownSet(1000)
	before, err := c.Range(c.ctx, &pb.RangeRequest{Key: []byte(c.own)})
	if err == nil {
		err = c.load(s)
	}
	return func() error {
		ctx, cancel := context.WithCancel(c.ctx)
		defer cancel()
		stream, err := c.watch(ctx, before.Header.Revision+1)
		seen := map[string]bool{}
		for err == nil && len(seen) < s.keys {
			var r *pb.WatchResponse
			r, err = stream.Recv()
			want := len(seen) + len(r.GetEvents())
			for _, e := range r.GetEvents() {
				seen[string(e.Kv.Key)] = true
			}
			err = expect(r, err, !r.GetCanceled() && len(seen) == want)
		}
		return err
	}, err
}

func putToWatcher(c *caller) (func() error, error) {
	stream, err := c.watch(c.ctx, 0)
	return func() error {
		written := fresh(small.size)
		revision, err := c.put(written)
		if err != nil {
			return err
		}
		r, err := stream.Recv()
		return expect(r, err, len(r.GetEvents()) == 1 && r.Events[0].Kv.ModRevision == revision && bytes.Equal(r.Events[0].Kv.Value, written))
	}, err
}
