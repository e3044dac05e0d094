package history_test

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
	"github.com/cairn-kv/cairn/internal/storage/values"
)

// fakePeers each answer with what a function makes of the right value.
type fakePeers struct {
	t      *testing.T
	source *historytest.Node
	byName map[string]func(kv *entry.KeyValue, value []byte) []byte // nil if it is down
}

func (p *fakePeers) Names() []string { return slices.Sorted(maps.Keys(p.byName)) }

func (p *fakePeers) Values(ctx context.Context, name string, kvs []*entry.KeyValue) ([][]byte, error) {
	if bytes := store.UnloadedBytes(kvs); bytes > 3<<20 {
		p.t.Errorf("one question is for %d bytes", bytes)
	}
	if p.byName[name] == nil {
		return nil, errors.New("it is down")
	}
	answer := p.source.History.LocalValues(ctx, kvs)
	for i, kv := range kvs {
		answer[i] = p.byName[name](kv, answer[i])
	}
	return answer, nil
}

// emptyNode returns a node whose values are in no bucket, and only on the peers.
func (p *fakePeers) emptyNode() *historytest.Node {
	p.source = historytest.Start(p.t, historytest.Options{})
	fillLarge(p.source, 20, 300<<10)
	n := historytest.Start(p.t, historytest.Options{RecentBytes: 1, Audit: true, Peers: p, Values: values.Options{MemoryBytes: 64 << 20}})
	n.Away(func() {
		fillLarge(n, 20, 300<<10)
		n.Lose(n.Chunks()[0])
	})
	return n
}

func garble(_ *entry.KeyValue, value []byte) []byte { return make([]byte, len(value)) }

func revisionsOfParity(parity int64) func(*entry.KeyValue, []byte) []byte {
	return func(kv *entry.KeyValue, value []byte) []byte {
		if kv.ModRevision%2 != parity {
			return nil
		}
		return value
	}
}

func TestANodeFillsFromPeersThatHaveTheLostValuesBetweenThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := fakePeers{t: t, byName: map[string]func(*entry.KeyValue, []byte) []byte{"a": nil, "b": garble, "c": revisionsOfParity(0), "d": revisionsOfParity(1)}}
		n := p.emptyNode()
		if wantLacking(t, n, "once it has asked", false); !n.History.HasEveryValue(t.Context()) {
			t.Error("it does not say that it has them")
		}
		mustRead(t, n, n.Revision(), everything, 1<<20)
	})
}

func TestAPeersWrongBytesAreNeverTakenForAValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := fakePeers{t: t, byName: map[string]func(*entry.KeyValue, []byte) []byte{"a": garble}}
		n := p.emptyNode()
		if wantLacking(t, n, "once it has asked", true); n.History.HasEveryValue(t.Context()) {
			t.Error("it says that it has them")
		}
		err := n.History.Load(t.Context(), []*entry.KeyValue{n.History.Current().Get([]byte("key/0000"))})
		if !errors.As(err, new(*archive.DamageError)) {
			t.Error("a load gives", err)
		}
	})
}

func TestANodeDoesNotVouchForARottenValue(t *testing.T) { vouchWithRot(t, time.Hour, 1) }

func TestANodeDoesNotVouchForARottenValueThatItHadNoTimeToRead(t *testing.T) {
	vouchWithRot(t, 0, 1)
}

func TestANodeDoesNotVouchForARottenValueThatIsStillInItsMemory(t *testing.T) {
	vouchWithRot(t, time.Hour, 1<<20)
}

func vouchWithRot(t *testing.T, readFor time.Duration, recentBytes int64) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		n := historytest.Start(t, historytest.Options{RecentBytes: recentBytes, Values: values.Options{Dir: dir}})
		fillLarge(n, 100, 1000)
		value := n.History.LocalValues(t.Context(), []*entry.KeyValue{n.History.Current().Get([]byte("key/0080"))})[0]
		if !n.History.HasEveryValue(t.Context()) {
			t.Error("it does not vouch for sound values")
		}
		files, _ := filepath.Glob(filepath.Join(dir, "*"))
		for _, path := range files {
			data, err := os.ReadFile(path)
			if err := errors.Join(err, os.WriteFile(path, bytes.ReplaceAll(data, value, make([]byte, len(value))), 0o600)); err != nil {
				t.Fatal(err)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), readFor)
		defer cancel()
		if n.History.HasEveryValue(ctx) {
			t.Error("it says that it has them")
		}
	})
}
