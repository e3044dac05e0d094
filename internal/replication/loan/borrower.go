package loan

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

var (
	errRefused   = errors.New("it lends nothing now: it leads, has no leader, sees no outage, or still hears a process of this name")
	errRecovered = errors.New("the cluster has been recovered since this disk was in use")
	errBehind    = errors.New("it is behind this disk, or its own head")
)

// An Ask returns what one node's Lender makes of a question.
type Ask func(ctx context.Context, question []byte) ([]byte, error)

// A Borrower is a process that has opened its disk, and has yet to start.
type Borrower struct {
	Name string
	// Marks are what its disk knows of the head.
	Marks   []head.Mark
	Spill   *archive.Spill
	Archive *archive.Archive // with that Spill
	// Accept is given a head that fits the disk, before anything is changed on its word.
	Accept func(*head.Head) error
	// CheckRoom returns an error if the spill must not grow.
	CheckRoom func() error
}

// Borrow returns a loan, and leaves the spill ending at its state. After an error the spill may have grown, by committed entries.
func (b *Borrower) Borrow(ctx context.Context, ask Ask) (*Loan, error) {
	t := &transfer{Borrower: b, ctx: ctx, send: ask}
	for _, step := range []func() error{t.readOffer, t.checkOffer, t.readState, t.copyBacklog} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	return &t.Loan, nil
}

// A transfer is one attempt, with one lender.
type transfer struct {
	*Borrower
	Loan
	ctx       context.Context
	send      Ask
	at        entry.Position // of the state
	metaBytes uint64
}

func (t *transfer) ask(kind byte, rest []byte) (codec.Reader, error) {
	question := entry.AppendPosition(codec.AppendBytes([]byte{kind}, t.Name), t.at)
	answer, err := t.send(t.ctx, append(question, rest...))
	if err == nil && len(answer) == 0 {
		err = errRefused
	}
	return codec.NewReader(answer), err
}

func (t *transfer) readOffer() error {
	r, err := t.ask(askOffer, nil)
	if err != nil {
		return err
	}
	t.Head.Head, err = head.Decode(r.Bytes())
	t.Head.ETag, t.Note, t.at, t.metaBytes = string(r.Bytes()), r.Bytes(), entry.ReadPosition(&r), r.Uvarint()
	return errors.Join(err, r.Finish())
}

// checkOffer leaves to an ordinary start every disk that may have what the lender's history lacks.
func (t *transfer) checkOffer() error {
	for _, k := range t.Marks {
		if k.Cluster != 0 && t.Head.Recovered > k.Epoch {
			return errRecovered
		}
		if err := k.Check(&t.Head.Head); err != nil {
			return fmt.Errorf("its head does not fit this disk: %w", err)
		}
	}
	if t.at.Index < max(t.Head.Tip.Index, t.Archive.Spilled().Tip.Index) {
		return errBehind
	}
	if err := t.CheckRoom(); err != nil {
		return err
	}
	return t.Accept(&t.Head.Head)
}

func (t *transfer) readState() error {
	var meta []byte
	for uint64(len(meta)) < t.metaBytes {
		r, err := t.ask(askMeta, binary.AppendUvarint(nil, uint64(len(meta))))
		if err != nil {
			return err
		}
		meta = append(meta, r.Take(r.Len())...)
	}
	keys, err := t.readKeys()
	if err != nil {
		return err
	}
	t.State, err = store.Load(meta, [][]*entry.KeyValue{keys})
	if err == nil && t.State.Position() != t.at {
		return fmt.Errorf("%w: the state is not the one that was offered", codec.ErrCorrupt)
	}
	return err
}

func (t *transfer) readKeys() (keys []*entry.KeyValue, _ error) {
	for more := true; more; {
		var from []byte
		if n := len(keys); n > 0 {
			from = append(slices.Clip(keys[n-1].Key), 0)
		}
		r, err := t.ask(askKeys, codec.AppendBytes(nil, from))
		if err != nil {
			return nil, err
		}
		for more = r.Bool(); r.Len() > 0; {
			var kv entry.KeyValue
			if entry.ReadVersion(&r, r.Bytes(), &kv) == nil || r.Err() != nil {
				return nil, fmt.Errorf("%w: a key has no version", codec.ErrCorrupt)
			}
			keys = append(keys, kv.Clone())
		}
	}
	return keys, nil
}

func (t *transfer) copyBacklog() error {
	after := t.Head.Tip
	if spilled := t.Spill.Resume(&t.Head.Head); len(spilled) > 0 {
		after = spilled[len(spilled)-1].Last
	}
	for after != t.at {
		kept, _, err := t.keepChunks(after)
		if err != nil {
			return err
		}
		after = kept[len(kept)-1].Last
	}
	return nil
}
