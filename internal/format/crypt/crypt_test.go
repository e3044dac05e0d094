package crypt_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"
	"unicode/utf16"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/crypt/crypttest"
	"github.com/cairn-kv/cairn/internal/format/head"
)

func load(t testing.TB, text string) (*crypt.Ring, error) {
	path := crypttest.File(t)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return crypt.Load(path)
}

func id(t *testing.T, name string) crypt.ID { return crypttest.Ring(t, name).Current() }

func encrypt(r *crypt.Ring, plain, context string) []byte {
	return r.Encrypt(append(make([]byte, crypt.IDBytes), plain...), 0, []byte(context))
}

func TestAKeyFileAsPeopleSaveItGivesTheSameKey(t *testing.T) {
	key := crypttest.Line("a")
	wide, _ := binary.Append(nil, binary.LittleEndian, utf16.Encode([]rune("\ufeff"+key+"\r\n")))
	for _, text := range []string{
		key, key + "\r\n", "\ufeff" + key + "\n", "\n\n \t" + key + " \n\n", string(wide), key + "\n" + key, key + "\r" + crypttest.Line("b"),
		"\ufeff" + key + "\n\ufeff" + crypttest.Line("b"), "# the new one\n" + key + " # since May\n", strings.TrimRight(key, "="), strings.NewReplacer("+", "-", "/", "_").Replace(key),
	} {
		if r, err := load(t, text); err != nil || r.Current() != id(t, "a") {
			t.Errorf("%q gives key %v, %v", text, r.Current(), err)
		}
	}
}

func TestABadKeyFileIsExplainedAndNotQuoted(t *testing.T) {
	key := crypttest.Line("a")
	for text, want := range map[string]string{
		"":                         "has no key",
		"# " + key:                 "has no key",
		key[:40]:                   "line 1, read as base64, has 30 bytes",
		strings.Repeat("0a", 32):   "has 48 bytes",
		key + "\r\n\"" + key + `"`: "line 2 is not base64",
		key + key:                  "line 1 is not base64",
		strings.Repeat("\n", 1e5):  "too large",
	} {
		if _, err := load(t, text); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), key[:10]) {
			t.Errorf("%.50q gives %v, and not %q", text, err, want)
		}
	}
}

func TestAPieceOpensOnlyUnchangedInItsPlaceAndWithItsKey(t *testing.T) {
	r := crypttest.Ring(t, "a")
	piece := encrypt(r, "secret", "here")
	if plain, err := crypttest.Ring(t, "b", "a").Decrypt(piece, []byte("here")); string(plain) != "secret" || bytes.Equal(piece, encrypt(r, "secret", "here")) {
		t.Fatalf("got %q, %v, or a nonce was used again", plain, err)
	}
	if _, err := r.Decrypt(piece, []byte("there")); !errors.Is(err, codec.ErrCorrupt) {
		t.Errorf("in another place: %v", err)
	}
	for want, other := range map[error]*crypt.Ring{crypt.ErrNoKey: nil, crypt.ErrWrongKey: crypttest.Ring(t, "b")} {
		if _, err := other.Decrypt(piece, []byte("here")); !errors.Is(err, want) || errors.Is(err, codec.ErrCorrupt) {
			t.Errorf("got %v, and not %v", err, want)
		}
	}
	for i := range piece {
		changed := bytes.Clone(piece)
		changed[i] ^= 1
		for _, bad := range [][]byte{changed, piece[:i]} {
			if _, err := r.Decrypt(bad, []byte("here")); err == nil {
				t.Errorf("a change or a cut at byte %d went unnoticed", i)
			}
		}
	}
}

func TestTheNewestHeadAndNotTheFileSaysWhichKeyEncrypts(t *testing.T) {
	path, a, b := crypttest.File(t, "a"), id(t, "a"), id(t, "b")
	r, _ := crypt.Load(path)
	follow := func(counter uint64, want error, current crypt.ID, named ...crypt.ID) {
		t.Helper()
		if err := r.Follow(&head.Head{Cluster: 7, Counter: counter, Manifest: head.Manifest{Encryption: named}}); !errors.Is(err, want) || r.Current() != current {
			t.Fatalf("got %v, and key %v", err, r.Current())
		}
	}
	follow(1, crypt.ErrNotEncrypted, a)
	follow(1, nil, a, a)
	follow(3, crypt.ErrWrongKey, a, b, a)

	crypttest.Write(t, path, "other")
	if err := r.Reload(); !errors.Is(err, crypt.ErrWrongKey) || r.Wanted() != (crypt.ID{}) {
		t.Fatalf("another cluster's file gave %v, and asks for %v", err, r.Wanted())
	}
	follow(2, nil, a, a)

	crypttest.Write(t, path, "b", "a")
	follow(3, nil, b, b, a)
	follow(2, nil, b, a) // an answer that was slow
}

func FuzzAStreamGivesAPrefixOfWhatWasWrittenOrAnError(f *testing.F) {
	r := crypttest.Ring(f, "a")
	var file bytes.Buffer
	w, _ := r.Writer(&file)
	for _, text := range []string{"first ", "", "second"} {
		_, _ = io.WriteString(w, text)
	}
	for i := range file.Len() + 1 {
		f.Add(file.Bytes()[:i])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var plain []byte
		in, err := r.Reader(bytes.NewReader(data))
		if err == nil {
			plain, err = io.ReadAll(in)
		}
		if !strings.HasPrefix("first second", string(plain)) || bytes.Equal(data, file.Bytes()) && (err != nil || string(plain) != "first second") {
			t.Fatalf("got %q, %v", plain, err)
		}
	})
}

func TestNoHeadBringsBackAKeyThatTheOperatorHasDoneWith(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, old, next, withdrawn := crypttest.File(t, "old"), id(t, "old"), id(t, "next"), id(t, "withdrawn")
		r, _ := crypt.Load(path)
		var counter uint64
		follow := func(want error, named ...crypt.ID) {
			t.Helper()
			counter++
			before, err := r.Current(), r.Follow(&head.Head{Cluster: 7, Counter: counter, Manifest: head.Manifest{Encryption: named}})
			if !errors.Is(err, want) || err == nil && r.Current() != named[0] || err != nil && r.Current() != before {
				t.Fatalf("a head with %v gave %v, and key %v", named, err, r.Current())
			}
		}
		edit := func(names ...string) {
			crypttest.Write(t, path, names...)
			_ = r.Reload()
		}
		follow(nil, old)
		edit("withdrawn", "old")
		edit("old")
		time.Sleep(time.Hour)
		edit("old")
		follow(crypt.ErrWrongKey, withdrawn, old)

		edit("next", "old")
		edit("old") // too late, since the leader has asked
		follow(nil, next, old)
		time.Sleep(time.Hour)
		edit("next", "old")
		follow(crypt.ErrWrongKey, old, next)
		follow(nil, next)
		follow(crypt.ErrWrongKey, old)

		edit("next")
		follow(crypt.ErrWrongKey, old)
		follow(crypt.ErrWrongKey, next, old)
		thief := crypttest.Ring(t, "old")
		if _, err := r.Decrypt(encrypt(thief, "forged", ""), nil); err == nil || r.Proven(nil, thief.Prove(nil)) || r.Trusts(thief.Sign(head.Node{})) {
			t.Error("the old key still forges data, a peer or a record")
		}
		if err := r.Follow(&head.Head{Cluster: 7, Counter: 1, Manifest: head.Manifest{Encryption: []crypt.ID{old}}}); err != nil || r.Current() != next {
			t.Errorf("a head that was put back gave %v, and key %v", err, r.Current())
		}

		edit("old", "next")
		follow(nil, old, next)
	})
}

// The head may have been put back, and the node must save its log. Or the disk may be from before a change.
func TestANodeThatStartsReadsAHeadUnderAnyKeyOfItsFile(t *testing.T) {
	for _, keys := range [][2]string{{"first", "second"}, {"second", "first"}} {
		r := crypttest.Ring(t, "first", "second")
		r.Assume(id(t, keys[0]))
		if err := r.Follow(&head.Head{Cluster: 7, Counter: 9, Manifest: head.Manifest{Encryption: []crypt.ID{id(t, keys[1])}}}); err != nil {
			t.Errorf("with a disk under the %s key: %v", keys[0], err)
		}
	}
}

func TestAKeyIsRecalledAsReplacedOnlyOnceItsChangeHasEnded(t *testing.T) {
	r, named := crypttest.Ring(t, "new", "old"), []crypt.ID{id(t, "new"), id(t, "old")}
	for ended := range 2 {
		err := r.Follow(&head.Head{Cluster: 7, Counter: 9, Manifest: head.Manifest{Encryption: named[:2-ended]}})
		if err != nil || len(r.Replaced()) != ended {
			t.Errorf("under %v it recalls %v: %v", r.Needed(), r.Replaced(), err)
		}
	}
}
