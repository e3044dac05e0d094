package etcdsnap

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// A History yields, in order, the records that follow some state.
type History = func(yield func(entry.Record) error) error

// ReadLive reads the snapshot of a running etcd, whose cluster id is source, for a store that is to follow it.
// It calls use with the oldest state that etcd keeps and all that came after, so no watcher that etcd could serve is lost.
func ReadLive(ctx context.Context, snapshot io.Reader, source uint64, o ReadOptions, use func(*store.State, History) error) error {
	r := newReader(o)
	return r.viewStream(ctx, snapshot, func(d *database) error {
		if err := r.readCompaction(d); err != nil {
			return err
		}
		// A watch may start at the compaction itself, so what is left of that revision must be an entry too.
		compacted := r.seed.Revision
		r.seed.Revision, r.seed.Source = max(compacted-1, entry.Origin.Revision), source
		if err := r.readPolicy(d); err != nil {
			return err
		}
		if err := r.readKeys(d, r.seed.Revision); err != nil {
			return err
		}
		state, err := r.seed.State()
		if err != nil {
			return err
		}
		return use(state, func(yield func(entry.Record) error) error {
			p := replayer{state: state, compacted: compacted, yield: yield, salt: o.Keys.Salt()}
			return r.replay(&p, d)
		})
	})
}

// ReadPolicy returns only the users and roles in a snapshot.
func ReadPolicy(ctx context.Context, snapshot io.Reader, o ReadOptions) (*auth.Edit, error) {
	r := newReader(o)
	err := r.viewStream(ctx, snapshot, r.readPolicy)
	return r.seed.Policy, err
}

func (r *reader) viewStream(ctx context.Context, snapshot io.Reader, look func(*database) error) error {
	u := unpacker{ctx: ctx, keys: r.Keys}
	defer u.close()
	f, err := u.spool(snapshot)
	if err != nil {
		return err
	}
	return r.view(ctx, f, look)
}

// replay gives p each revision after its state's.
func (r *reader) replay(p *replayer, d *database) error {
	var changes []entry.KeyValue
	revision := p.state.Revision() + 1
	first := revisionKey(revision, 0)
	err := d.each(keyBucket, oldestFirst, func(at, value []byte) error {
		if bytes.Compare(at, first) < 0 {
			return nil
		}
		kv, err := readVersion(at, value)
		if err != nil {
			return err
		}
		if kv.ModRevision != revision {
			if err := p.add(revision, changes); err != nil {
				return err
			}
			revision, changes = kv.ModRevision, nil
			r.progress.Do(func() { r.Logger.Info("copying the history", "revision", revision) })
		}
		if len(kv.Key) > 0 {
			changes = append(changes, *kv)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return p.add(revision, changes)
}

// A replayer makes entries of etcd's revisions.
type replayer struct {
	state     *store.State
	compacted int64
	salt      entry.Salt
	yield     func(entry.Record) error
}

func (p *replayer) add(revision int64, changes []entry.KeyValue) error {
	switch {
	case revision == p.compacted && len(changes) == 0:
		return p.append(entry.Body{JumpTo: revision})
	case revision == p.compacted: // what these replaced is gone, so the store cannot check them
		if err := p.append(entry.Body{Changes: changes}); err != nil {
			return err
		}
		return p.decide(store.Command{Kind: store.KindCompact, Revision: revision})
	case len(changes) == 0:
		return nil
	}
	im := &store.Import{Source: p.state.Source().Cluster, After: revision - 1, Revisions: [][]entry.KeyValue{changes}}
	return p.decide(store.Command{Kind: store.KindImport, Import: im})
}

func (p *replayer) decide(c store.Command) error {
	v, body := p.state.Decide(store.Proposal{Command: c, Caller: auth.Node}, p.state.Stamp())
	if v.Err() != nil {
		return fmt.Errorf("revision %d cannot be copied, so compact etcd past it and try again: %w", p.state.Revision()+1, v.Err())
	}
	return p.append(*body)
}

func (p *replayer) append(body entry.Body) error {
	at := p.state.Position()
	var record entry.Record
	p.state, record = p.state.Apply(p.salt.Next(at, at.Epoch, p.state.Stamp(), body))
	return p.yield(record)
}
