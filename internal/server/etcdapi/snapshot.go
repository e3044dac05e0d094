package etcdapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/frontend"
	"github.com/cairn-kv/cairn/internal/storage/etcdsnap"
)

// Snapshot sends the store as a file that etcd can be restored from. It holds
// every write that was confirmed before the call. A halted node adds the rest of its log.
func (s maintenanceService) Snapshot(_ *pb.SnapshotRequest, stream pb.Maintenance_SnapshotServer) error {
	if remnant, _ := s.remnant(); remnant != nil { // admit has let anyone in, and a stranger must not hold the lock
		if err := s.maySave(stream.Context(), remnant); err != nil {
			return err
		}
	}
	if !s.snapshotting.TryLock() {
		return status.Error(codes.ResourceExhausted, "cairn: this node is already saving a snapshot")
	}
	defer s.snapshotting.Unlock()
	if err := s.awaitPresentAtMirror(stream.Context()); err != nil {
		return err
	}
	out := &snapshotSender{Server: s.Server, stream: stream}
	defer out.discard()
	for {
		switch err := s.makeSnapshot(stream.Context(), out); {
		case err == nil:
			return out.sendHeld()
		case err != errMakeAgain:
			return err
		}
		out.discard()
	}
}

// awaitPresentAtMirror stands in for the linearizable read that a read-only node cannot make.
func (s *Server) awaitPresentAtMirror(ctx context.Context) error {
	m, ok := s.backend.(Mirror)
	if !ok {
		return nil
	}
	if _, _, err := s.authorize(ctx, rootOnly); err != nil {
		return err
	}
	if err := m.AwaitPresent(ctx); err != nil {
		return status.Errorf(codes.FailedPrecondition, "cairn: this read-only node may lack confirmed writes: %v. "+
			"To do without them, save the snapshot from a cluster that `cairn restore --accept-loss` has made", err)
	}
	return nil
}

// maySave judges the caller of a halted node by its remnant. What it has shown may have other users, or none.
func (s *Server) maySave(ctx context.Context, remnant *store.State) error {
	_, refusal := s.checkAccess(ctx, remnant, rootOnly)
	if refusal != auth.Allowed {
		s.options.ObserveDenial(refusal.Stage())
	} else if remnant.Source().Importing() { // see servedWhileImporting
		return errImporting
	}
	return refusal.Err()
}

var errMakeAgain = errors.New("the snapshot must be made again")

// makeSnapshot gives out the pieces of a file.
func (s *Server) makeSnapshot(ctx context.Context, out *snapshotSender) (err error) {
	remnant, unshown := s.remnant()
	state := s.history.Current()
	if remnant == nil {
		state, _, err = s.read(ctx, 0, s.backend.Cluster().ReadOnly, rootOnly)
	} else {
		err = s.maySave(ctx, remnant)
	}
	if err != nil {
		return err
	}
	keys := state.Keys() // a slow client must not keep the whole state alive
	out.revision = state.Revision()
	var release func(keys int)
	if remnant == nil {
		if release, err = s.history.PinFetched(ctx, state); err != nil {
			return out.failure(err)
		}
		defer release(keys)
	} else {
		release = s.history.Pin(state)
		defer release(keys)
		if err := s.backend.(Halter).CheckRemnant(ctx, remnant.Position()); err != nil {
			return status.Errorf(codes.FailedPrecondition, "cairn: %v", err)
		}
		state, out.revision = remnant, remnant.Revision()
	}
	var buffer []byte
	load := LoaderWith(unshown, func(kvs []*entry.KeyValue) error {
		buffer = slices.Grow(buffer[:0], int(store.UnloadedBytes(kvs)))
		return s.history.LoadInParallel(ctx, kvs, buffer)
	})
	claimed := s.claimFileRevision(ctx, out.revision)
	// Write asks for the revision once it has every value, so nothing can be lost any more.
	revision := sync.OnceValue(func() int64 {
		release(keys)
		out.sendEarly()
		return claimed()
	})
	if err := etcdsnap.Write(ctx, state, revision, load, out.add); err != nil {
		return out.failure(err)
	}
	return nil
}

// claimFileRevision takes two requests to the bucket, so it runs while the file is made.
func (s *Server) claimFileRevision(ctx context.Context, highest int64) (await func() int64) {
	await = sync.OnceValue(func() int64 {
		if s.options.FileRevision == nil {
			return highest + entry.JumpMin
		}
		return s.options.FileRevision(ctx, highest, s.backend.Cluster().ReadOnly)
	})
	s.tasks.Go(func() { await() })
	return await
}

// heldInMemoryDivisor leaves most of a client's share of the bytes in flight to its other calls.
const heldInMemoryDivisor = 4

// A snapshotSender holds a file back until all of it is made. A client may take days to read it, and
// meanwhile the cache may lose a replaced value and the bucket drop it. If that happens sooner, nothing
// has been sent, so the file is made again from a later state. Only a file for which there is no room
// in memory or on the disk is sent as it is made, which is better than a refusal.
type snapshotSender struct {
	*Server
	stream   pb.Maintenance_SnapshotServer
	revision int64 // the store's
	size     int64 // of the database; 0 until its first piece is made
	sent     int64

	room       quota.Room
	pieces     [][]byte        // that room is for
	spool      *etcdsnap.Spool // or nil
	diskFailed bool
	sendFailed error // in sendEarly
}

// add takes the next piece from etcdsnap.Write.
func (o *snapshotSender) add(piece []byte, remaining int64) error {
	if o.size == 0 {
		o.size = int64(len(piece)) + remaining
		o.findRoom()
	}
	switch {
	case o.sendFailed != nil:
		return o.sendFailed
	case o.room.Bytes() > 0:
		o.pieces = append(o.pieces, bytes.Clone(piece))
	case o.spool == nil:
		return o.send(piece)
	default:
		if err := o.spool.Add(piece); err != nil {
			o.options.Logger.Warn("cannot keep a snapshot on the disk, and will send it as it is made", "error", err)
			o.diskFailed = true
			return errMakeAgain
		}
	}
	return nil
}

func (o *snapshotSender) findRoom() {
	client := frontend.AccountOf(o.stream.Context())
	if o.room = client.Room(); o.size <= client.Share(quota.Bytes)/heldInMemoryDivisor && o.room.TryGrow(o.size) {
		return
	}
	if !o.diskFailed {
		o.spool = o.options.Scratch.NewSpool(o.size)
	}
}

// failure returns what is to become of a call whose file could not be made.
func (o *snapshotSender) failure(err error) error {
	if err == errMakeAgain || o.sent == 0 && o.compactedDuringRead(o.revision, err) {
		return errMakeAgain
	}
	if errors.Is(err, store.Compacted) {
		err = fmt.Errorf("%w while it was sent, and this node had no room to hold the file: make room on its disk, or save it at another node", err)
	}
	return snapshotError(err)
}

// sendEarly sends the pieces that are in memory. A file that is too large for that has taken longer to make than its revision to claim.
func (o *snapshotSender) sendEarly() {
	for len(o.pieces) > 0 && o.sendFailed == nil {
		o.sendFailed = o.send(o.pieces[0])
		o.pieces[0], o.pieces = nil, o.pieces[1:]
	}
}

func (o *snapshotSender) sendHeld() error {
	if o.sendEarly(); o.sendFailed != nil {
		return snapshotError(o.sendFailed)
	}
	if o.spool != nil {
		if err := o.spool.Each(o.send); err != nil {
			return snapshotError(err)
		}
	}
	return nil
}

func (o *snapshotSender) send(piece []byte) error {
	if err := o.stream.Context().Err(); err != nil {
		return err
	}
	o.sent += int64(len(piece))
	return o.stream.Send(&pb.SnapshotResponse{Header: o.header(o.revision), RemainingBytes: uint64(max(0, o.size-o.sent)), Blob: piece})
}

// discard lets go of the file.
func (o *snapshotSender) discard() {
	if o.room.Release(); o.spool != nil {
		o.spool.Close()
	}
	o.size, o.pieces, o.spool = 0, nil, nil
}

func snapshotError(err error) error {
	return status.Errorf(codes.Internal, "cairn: save a snapshot: %v", err)
}

// LoaderWith extends load to the values that records wrote.
func LoaderWith(records []entry.Record, load store.Loader) store.Loader {
	written := map[entry.ValueID][]byte{}
	for _, r := range records {
		for i := range r.Changes {
			if kv := &r.Changes[i]; kv.Value.Large() && kv.Value.Loaded() {
				written[kv.ValueID()] = kv.Value.Stored()
			}
		}
	}
	return func(kvs []*entry.KeyValue) error {
		for i, kv := range kvs {
			if kv.NeedsLoading() && written[kv.ValueID()] != nil {
				kvs[i] = kv.WithValue(written[kv.ValueID()])
			}
		}
		return load(kvs)
	}
}
