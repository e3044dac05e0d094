package node

import (
	"bytes"
	"crypto/rand"
	"errors"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/crypt/crypttest"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/wal"
)

func newEncryptedMember(t *testing.T, keys *crypt.Ring) *member {
	m := &member{deps: &deps{Config: Config{DataDir: t.TempDir(), keys: keys}}}
	m.head.Store(&head.Head{Cluster: 7})
	m.spill = archive.NewSpill(wal.OS, m.DataDir, m.keys)
	log, _, err := wal.Open(wal.OS, m.DataDir, wal.Options{Cluster: 7, Node: "a", Incarnation: 1, SegmentBytes: 1 << 16, Keys: m.keys})
	if m.log = log; err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { log.Close() })
	return m
}

func TestAChangeOfTheKeyGoesOnOnlyWhileTheFileHasTheNewOne(t *testing.T) {
	path := crypttest.File(t, "new", "old")
	keys, err := crypt.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	m := newEncryptedMember(t, keys)
	for name, want := range map[string]crypt.ID{"old": {}, "new": keys.Current()} {
		crypttest.Write(t, path, name)
		if trouble, got := keys.Reload(), m.keyReport().onDisk; got != want {
			t.Errorf("with only the %s key in its file (%v), the node is said to be ready for %v", name, trouble, got)
		}
	}
}

func TestTheFileOfInlineChunksShowsNoSecretAndHoldsUpTheEndOfItsKey(t *testing.T) {
	m := newEncryptedMember(t, crypttest.Ring(t, "new", "old"))
	secret := []byte(rand.Text())
	_, record := store.Empty().Apply(entry.Next(entry.Origin, 1, entry.Stamp{}, entry.Body{Changes: []entry.KeyValue{{Key: secret, CreateRevision: 2, Version: 1}}}))
	for name, want := range map[string]crypt.ID{"old": {}, "new": m.keys.Current()} {
		chunk := archive.New(nil, archive.Options{Keys: crypttest.Ring(t, name)}).InlineChunk(7, 1, entry.Origin, []entry.Record{record})
		m.head.Store(&head.Head{Cluster: 7, Manifest: head.Manifest{Chunks: []head.Chunk{chunk}}})
		err := m.inline.note(m.DataDir, m.head.Load(), true)
		if kept := readInline(m.DataDir, 7).Chunks; len(kept) != 1 || bytes.Contains([]byte(kept[0].Inline), secret) {
			t.Fatal(errors.Join(errors.New("the file is missing, or shows the secret"), err))
		}
		if got := m.keyReport().onDisk; got != want {
			t.Errorf("with a file under the %s key, the disk is said to need only %v", name, got)
		}
	}
}
