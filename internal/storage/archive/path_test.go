package archive_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/head"
	. "github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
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
	l := NewLeader(t, Small, Policy{})
	for at := range l.Contents(objname.Head) {
		if v, err := New(&noisyPath{l.Bucket, 1, at}, l.Opts).CurrentHead(l.Ctx); err != nil || v.Counter != l.Latest.Counter {
			t.Errorf("with byte %d changed, got head %d: %v", at, v.Counter, err)
		}
	}
	l.FlipByte(objname.Head, 20)
	if _, err := l.Reader().CurrentHead(l.Ctx); !errors.Is(err, head.Damaged) {
		t.Errorf("of one that is damaged: %v", err)
	}
}
