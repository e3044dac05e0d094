package archive

import (
	"context"
	"errors"
	"testing"

	"github.com/cairn-kv/cairn/internal/bucket"
	"github.com/cairn-kv/cairn/internal/entry"
)

// stranded returns a leader, and the entries that it has yet to flush.
func stranded(t *testing.T) (l *leader, tail []*entry.Entry) {
	l = newLeader(t, small, Policy{})
	l.run(3, 10)
	for range 50 {
		l.write()
	}
	for _, r := range l.records[l.head.Tip.Index:] {
		tail = append(tail, r.Entry)
	}
	return l, tail
}

// mute is a bucket that loses the reply to each put that replaces an object.
type mute struct{ bucket.Bucket }

func (m mute) Put(ctx context.Context, name string, data []byte, cond bucket.Condition) (string, error) {
	etag, err := m.Bucket.Put(ctx, name, data, cond)
	if err == nil && cond.ETag != "" {
		return "", errFlaky
	}
	return etag, err
}

func TestRecoveryKeepsTheTailEvenIfItsReplyIsLost(t *testing.T) {
	l, tail := stranded(t)
	h := must(New(mute{l.bucket}, l.opts).Recover(l.ctx, l.head, tail))

	old := l.State()
	state, v, err := l.reader().Restore(l.ctx, nil)
	if err != nil || v.Tip != h.Tip || v.Recovered != l.head.Epoch+1 || !v.Released {
		t.Fatalf("the head is %+v, with error %v", v, err)
	}
	if want := old.Revision() + recoveryJump; state.Revision() != want || state.Compacted() != want || state.Bytes() != old.Bytes() {
		t.Errorf("recovered to revision %d, compacted at %d", state.Revision(), state.Compacted())
	}
	l.wantSound()
}

func TestRecoveryLosesToALeaderThatComesBack(t *testing.T) {
	l, tail := stranded(t)
	l.bucket.intercept(func(verb, name string) error {
		if verb == "put" && name == headName {
			l.putHead()
		}
		return nil
	})
	if _, err := l.reader().Recover(l.ctx, l.head, tail); !errors.Is(err, ErrHeadMoved) {
		t.Fatalf("got %v", err)
	}
	l.wantRestorable(nil)
}
