package archive_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	. "github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

func TestEveryReaderFindsChunksInsideTheHeadAndOnceTheyHaveLeftIt(t *testing.T) {
	l := NewLeader(t, Small, Policy{IndexChunks: 4})
	for second := range 12 {
		l.Inline = second%5 != 4
		if second == 2 {
			l.TakeOver()
		}
		l.Run(1, 5)
		if objects := l.Names(objname.ChunksPrefix); second < 3 && len(objects) > 0 {
			t.Fatalf("inline chunks were uploaded before their fold: %v", objects)
		}
		l.WantRestorable(nil)
		l.WantReadable()
		l.WantSound()
	}
	if l.Latest.Index == (head.Index{}) {
		t.Fatal("nothing was folded")
	}
}

func TestASweepSparesAnInlineChunksObjectAndDoesNotMissIt(t *testing.T) {
	options := Small
	options.Damaged = func(object string) { t.Error(object, "was reported as damaged") }
	l := NewLeader(t, options, Policy{IndexChunks: 100})
	l.Inline = true
	l.Run(2, 5)
	// As a leader would that died in the middle of a fold.
	if err := l.Archive.UploadInline(l.Ctx, l.Latest.Chunks[:1]); err != nil {
		t.Fatal(err)
	}
	l.TakeOver()
	l.Run(3, 0)
	if got := l.Names(objname.ChunksPrefix); !slices.Equal(got, []string{objname.Chunk(l.Latest.Chunks[0])}) {
		t.Fatalf("the bucket holds %v", got)
	}
}

func TestInlineChunksLeaveTheHeadOnceTheyAreHeavyOrThereAreVoters(t *testing.T) {
	for name, cause := range map[string]func(*Leader){
		"voters": func(l *Leader) { l.Latest.Voters = head.Voters{{Name: "a", Incarnation: 1}} },
		"heavy": func(l *Leader) {
			noise := make([]byte, head.InlineBytesMax/3)
			for i := range noise {
				noise[i] = byte(l.Random.Uint32())
			}
			l.Append(entry.Body{Changes: []entry.KeyValue{{Key: []byte("noise"), Value: entry.ValueOf(noise), Version: 1}}})
		},
	} {
		l := NewLeader(t, Small, Policy{})
		l.Inline = true
		if l.Run(2, 5); l.Latest.InlineBytes() == 0 {
			t.Fatal("two light chunks were folded")
		}
		cause(l)
		if l.Run(1, 0); l.Latest.InlineBytes() > 0 {
			t.Errorf("%s: the head still carries %d bytes", name, l.Latest.InlineBytes())
		}
	}
}

func TestTheLastWritesOfAnIdleClusterOutliveItsHead(t *testing.T) {
	l := NewLeader(t, Small, Policy{})
	l.Inline = true
	l.Run(2, 5)
	l.Run(int(InlineIdleMax/time.Second), 0)
	l.Replace(objname.Head, nil)
	l.WantRebuilt(head.Missing, l.Latest.Tip.Index)
}
