package archive

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// A noisyPath changes one bit of so many answers.
type noisyPath struct {
	bucket.Bucket
	flips int
	at    int
}

func (p *noisyPath) Get(ctx context.Context, name string) ([]byte, string, error) {
	data, etag, err := p.Bucket.Get(ctx, name)
	if p.flips--; p.flips >= 0 && err == nil {
		data = slices.Clone(data)
		data[p.at] ^= 1
	}
	return data, etag, err
}

func TestAHeadIsNotDamagedBecauseOneReadOfItWas(t *testing.T) {
	l := newLeader(t, small, Policy{})
	for at := range l.contents(headName) {
		if v, err := New(&noisyPath{l.bucket, 1, at}, l.opts).CurrentHead(l.ctx); err != nil || v.Counter != l.head.Counter {
			t.Errorf("with byte %d changed, got head %d: %v", at, v.Counter, err)
		}
	}
	l.flipByte(headName, 20)
	if _, err := l.reader().CurrentHead(l.ctx); !errors.Is(err, head.Damaged) {
		t.Errorf("of one that is damaged: %v", err)
	}
}
