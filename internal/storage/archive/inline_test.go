package archive

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

func TestEveryReaderFindsChunksInsideTheHeadAndOnceTheyHaveLeftIt(t *testing.T) {
	l := newLeader(t, small, Policy{IndexChunks: 4})
	for second := range 12 {
		l.inline = second%5 != 4
		if second == 2 {
			l.takeOver()
		}
		l.run(1, 5)
		if objects := l.names(chunksPrefix); second < 3 && len(objects) > 0 {
			t.Fatalf("inline chunks were uploaded before their fold: %v", objects)
		}
		l.wantRestorable(nil)
		l.wantReadable()
		l.wantSound()
	}
	if l.head.Index == (head.Index{}) {
		t.Fatal("nothing was folded")
	}
}

func TestASweepSparesAnInlineChunksObjectAndDoesNotMissIt(t *testing.T) {
	options := small
	options.Damaged = func(object string) { t.Error(object, "was reported as damaged") }
	l := newLeader(t, options, Policy{IndexChunks: 100})
	l.inline = true
	l.run(2, 5)
	// As a leader would that died in the middle of a fold.
	if err := l.archive.UploadInline(l.ctx, l.head.Chunks[:1]); err != nil {
		t.Fatal(err)
	}
	l.takeOver()
	l.run(3, 0)
	if got := l.names(chunksPrefix); !slices.Equal(got, []string{ChunkName(l.head.Chunks[0])}) {
		t.Fatalf("the bucket holds %v", got)
	}
}

func TestInlineChunksLeaveTheHeadOnceTheyAreHeavyOrThereAreVoters(t *testing.T) {
	for name, cause := range map[string]func(*leader){
		"voters": func(l *leader) { l.head.Voters = head.Voters{{Name: "a", Incarnation: 1}} },
		"heavy": func(l *leader) {
			noise := make([]byte, head.InlineBytesMax/3)
			for i := range noise {
				noise[i] = byte(l.random.Uint32())
			}
			l.append(entry.Body{Changes: []entry.KeyValue{{Key: []byte("noise"), Value: entry.ValueOf(noise), Version: 1}}})
		},
	} {
		l := newLeader(t, small, Policy{})
		l.inline = true
		if l.run(2, 5); l.head.InlineBytes() == 0 {
			t.Fatal("two light chunks were folded")
		}
		cause(l)
		if l.run(1, 0); l.head.InlineBytes() > 0 {
			t.Errorf("%s: the head still carries %d bytes", name, l.head.InlineBytes())
		}
	}
}

func TestTheLastWritesOfAnIdleClusterOutliveItsHead(t *testing.T) {
	l := newLeader(t, small, Policy{})
	l.inline = true
	l.run(2, 5)
	l.run(int(inlineIdleMax/time.Second), 0)
	l.replace(headName, nil)
	l.wantRebuilt(head.Missing, l.head.Tip.Index)
}
