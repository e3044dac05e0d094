package loan

import (
	"context"
	"errors"
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/wal/memfs"
)

const cluster = 7

// newLender has ten writes that the bucket lacks, and hands everything over in small pieces.
func newLender() *Lender {
	state, records := store.Empty(), make([]entry.Record, 10)
	for i := range records {
		put := store.Put(&pb.PutRequest{Key: fmt.Append(nil, "key", i), Value: []byte("value")})
		_, body := state.Decide(store.Proposal{Command: put}, entry.Stamp{})
		state, records[i] = state.Apply(entry.Next(state.Position(), 1, entry.Stamp{}, *body))
	}
	config := protocol.DefaultConfig()
	loan := &Loan{Head: head.Version{Head: config.Bootstrap(cluster, 1), ETag: "etag"}, State: state}
	return &Lender{
		Cluster: cluster, Archive: archive.New(nil, archive.Options{}), PieceBytes: 20,
		Offer: func(string) *Loan { return loan },
		Records: func(after entry.Position, _ entry.Index) []entry.Record {
			rest := records[min(uint64(after.Index), uint64(len(records))):]
			return rest[:min(4, len(rest))]
		},
	}
}

func newBorrower(t testing.TB, marks ...head.Mark) *Borrower {
	spill := archive.NewSpill(memfs.New(), "/", nil)
	if err := spill.Load(); err != nil {
		t.Fatal(err)
	}
	return &Borrower{
		Name: "b", Marks: marks, Spill: spill, Archive: archive.New(nil, archive.Options{Spill: spill}),
		Accept: func(*head.Head) error { return nil }, CheckRoom: func() error { return nil },
	}
}

// replacing asks l, but gives something else for one of its answers.
func replacing(l *Lender, place int, answer []byte) Ask {
	return func(ctx context.Context, question []byte) ([]byte, error) {
		if place--; place == -1 {
			return answer, nil
		}
		return l.Answer(ctx, question), nil
	}
}

func TestALoanThatIsCutShortAnywhereCanBeTakenAgain(t *testing.T) {
	l, b := newLender(), newBorrower(t)
	want := l.Offer("").State
	for place := range 100 {
		lent, err := b.Borrow(t.Context(), replacing(l, place, nil))
		if errors.Is(err, errRefused) {
			continue
		}
		if err != nil || place < 5 {
			t.Fatalf("after %d answers: %v", place, err)
		}
		if lent.State.Position() != want.Position() || lent.State.Keys() != want.Keys() || b.Archive.Spilled().Tip != want.Position() {
			t.Errorf("it has %d keys at %v, and has spilled through %v", lent.State.Keys(), lent.State.Position(), b.Archive.Spilled().Tip)
		}
		return
	}
	t.Error("the loan never ends")
}

func TestAFileOfTheBacklogThatIsLargerThanAnAnswerComesInPieces(t *testing.T) {
	l, b := newLender(), newBorrower(t)
	l.BacklogBytes = 7
	lent, err := b.Borrow(t.Context(), replacing(l, -1, nil))
	if err != nil || b.Archive.Spilled().Tip != lent.State.Position() {
		t.Errorf("it has spilled through %v: %v", b.Archive.Spilled().Tip, err)
	}
}

func TestALoanThatDoesNotFitTheDiskChangesNothing(t *testing.T) {
	for disk, mark := range map[string]head.Mark{
		"another cluster's":     {Cluster: cluster + 1},
		"ahead of the lender's": {Cluster: cluster, Epoch: 2, Counter: 9},
	} {
		b := newBorrower(t, mark)
		b.Accept = func(*head.Head) error { t.Errorf("a disk that is %s accepts the head", disk); return nil }
		if _, err := b.Borrow(t.Context(), replacing(newLender(), -1, nil)); err == nil || len(b.Spill.Chunks()) > 0 {
			t.Errorf("a disk that is %s has spilled %v: %v", disk, b.Spill.Chunks(), err)
		}
	}
}

func FuzzQuestionsAndAnswers(f *testing.F) {
	l, place := newLender(), 0
	if _, err := newBorrower(f).Borrow(f.Context(), func(ctx context.Context, question []byte) ([]byte, error) {
		answer := l.Answer(ctx, question)
		f.Add(place, question, answer)
		place++
		return answer, nil
	}); err != nil {
		f.Fatal(err)
	}
	f.Fuzz(func(t *testing.T, place int, question, answer []byte) {
		l.offer("b")
		l.Answer(t.Context(), question)
		b := newBorrower(t)
		lent, err := b.Borrow(t.Context(), replacing(l, place, answer))
		if err == nil && lent.State.Position() != lent.Head.Tip && lent.State.Position() != b.Archive.Spilled().Tip {
			t.Errorf("no backlog leads to the state at %v", lent.State.Position())
		}
	})
}
