package store

import (
	"bytes"
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

func packable(letter string) string { return strings.Repeat(letter, 5000) }

func mixedPuts() Command {
	noise := make([]byte, 2000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	failing := when("absent", "", pb.Compare_EQUAL, "", put("never", packable("n")))
	failing.Txn.Failure = put("else", packable("e")).Txn.Success
	return together(put("a", packable("a")), put("empty", ""), put("zero", "\x00"), put("large", large("l")), put("noise", string(noise)), nested(failing), touch("a"))
}

func TestAPackedCommandDecidesAsThePlainOneDoes(t *testing.T) {
	plain := mixedPuts()
	before := plain.Append(nil)
	packed := plain.Packed(new([]byte))
	encoded := packed.Append(nil)
	if len(encoded) > 4000 || !bytes.Equal(plain.Append(nil), before) {
		t.Errorf("it takes %d bytes, or the client's command has changed", len(encoded))
	}
	received, err := DecodeCommand(encoded)
	if err != nil {
		t.Fatal(err)
	}
	entryOf := func(c Command) *entry.Entry {
		_, body := Empty().Decide(Proposal{Command: c}, entry.Stamp{})
		return entry.Next(entry.Origin, 1, entry.Stamp{}, *body)
	}
	want := entryOf(plain)
	for _, c := range []Command{packed, received, received.Packed(new([]byte))} {
		got := entryOf(c)
		if got.Position != want.Position || len(got.Bytes()) > 4000 || c.Size() != plain.Size() {
			t.Errorf("the entry is %+v, of %d bytes; want %+v. The command counts for %d, not %d", got.Position, len(got.Bytes()), want.Position, c.Size(), plain.Size())
		}
		for i, kv := range got.Changes {
			if !bytes.Equal(kv.Value.Bytes(), want.Changes[i].Value.Bytes()) {
				t.Errorf("%s has another value", kv.Key)
			}
		}
	}
}

func TestADamagedPackedValueNeverReachesAnEntry(t *testing.T) {
	value := packable("a")
	encoded := put("k", value).Packed(new([]byte)).Append(nil)
	for i := len(encoded) - len(entry.AppendPacked(nil, []byte(value))) - 8; i < len(encoded); i++ {
		damaged := bytes.Clone(encoded)
		damaged[i] ^= 1
		if _, err := DecodeCommand(damaged); !errors.Is(err, codec.ErrCorrupt) {
			t.Errorf("damage at byte %d gives %v", i, err)
		}
	}
	encoded[2] /= 2 // the transaction's length, which the value no longer fits
	if _, err := DecodeCommand(encoded); !errors.Is(err, codec.ErrCorrupt) {
		t.Errorf("a value that is longer than its transaction gives %v", err)
	}
}

func TestADecisionUnpacksLittleAndLeavesTheRestToALoader(t *testing.T) {
	value := strings.Repeat("v", unpackedBytesMax*3/5)
	l := newLeader()
	l.do(together(put("a", value), put("b", value), put("c", value)))
	packed := entry.AppendPacked(nil, []byte(value))
	operands := &Operands{Find: func(entry.ValueID) ([]byte, bool) { return packed, true }}
	decide := func(end string) Result {
		v, _ := l.DecideWithin(Quota{}, operands, Proposal{Command: when("a", end, pb.Compare_EQUAL, value, put("x", ""))}, l.now)
		return v
	}
	if v := decide("c"); !v.Succeeded {
		t.Errorf("two values give %+v", v)
	}
	if v := decide("d"); v.Refusal != ValuesMissing {
		t.Fatalf("three values give %+v", v)
	}
	if operands.Loaded = operands.Needed; Unpack(operands.Loaded) != nil || !decide("d").Succeeded {
		t.Error("they do not serve once they are unpacked")
	}

	operands.Loaded, packed = nil, entry.AppendPacked(nil, []byte("w"+value[1:]))
	if v := decide(""); v.Refusal != ValuesMissing || !errors.Is(Unpack(operands.Needed), entry.ErrBadFrame) {
		t.Errorf("a value that unpacks to other bytes gives %+v", v)
	}
}

func TestAValueIsDroppedOnlyIfItsCompareCanNeverHold(t *testing.T) {
	l := newLeader()
	l.do(put("a", "at 2"))
	l.do(put("gone", "at 3"))
	l.do(put("a", "at 4"))
	l.do(DeleteRange(&pb.DeleteRangeRequest{Key: []byte("gone")}))
	behind := l.State
	l.do(put("a", "at 6"))
	l.do(put("new", "at 7"))
	for _, c := range []struct {
		key      string
		revision int64
		dropped  bool
	}{{"a", 2, true}, {"gone", 3, true}, {"a", 5, true}, {"a", 4, false}, {"a", 6, false}, {"new", 7, false}, {"gone", 0, false}, {"a", 0, false}} {
		whole := swap([]byte(c.key), c.revision, []byte(packable("v")))
		whole.Txn.Failure = put("loser", packable("l")).Txn.Success
		encoded := whole.WithoutStaleValues(behind).Append(nil)
		if len(encoded) < 2*len(packable("v")) != c.dropped {
			t.Errorf("%+v takes %d bytes", c, len(encoded))
		}
		sent, err := DecodeCommand(encoded)
		want, wantBody := l.Decide(Proposal{Command: whole}, l.now)
		if got, body := l.Decide(Proposal{Command: sent.Packed(new([]byte))}, l.now); err != nil || got.Succeeded != want.Succeeded ||
			entry.Next(entry.Origin, 1, l.now, *body).Position != entry.Next(entry.Origin, 1, l.now, *wantBody).Position {
			t.Errorf("%+v gives %+v, want %+v: %v", c, got, want, err)
		}
	}

	// A leader that has gone back in time still does not write the empty value.
	if v, body := behind.Decide(Proposal{Command: swap([]byte("a"), 4, []byte(packable("v"))).WithoutStaleValues(l.State)}, l.now); v.Succeeded || body != nil {
		t.Errorf("it gives %+v", v)
	}
}

// Encoders may repeat a field, pad a length, or add fields that nobody knows.
func FuzzPackingChangesNoDecision(f *testing.F) {
	mixed := mixedPuts()
	f.Add(mixed.txnEncoding())
	f.Add(slices.Concat(mixed.txnEncoding(), []byte{9<<3 | 5, 1, 2, 3, 4}, mixed.txnEncoding()))
	value := protowire.AppendBytes([]byte{putValue<<3 | 2}, []byte(packable("v")))
	for _, put := range [][]byte{slices.Concat(value, value), append(value, putValue<<3|2, 0), append(value, putValue<<3|2, 0x81, 0, 'x'), append(value, putValue<<3, 7)} {
		c, _ := DecodePut(append([]byte{1<<3 | 2, 1, 'k'}, put...))
		f.Add(c.encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		plain, ok := decodeAnyTxn(encoded)
		if !ok {
			return
		}
		sent, err := DecodeCommand(plain.Packed(new([]byte)).Append(nil))
		if err != nil {
			t.Fatal(err)
		}
		outcome := func(c Command) (Refusal, entry.Position) {
			v, body := Empty().Decide(Proposal{Command: c}, entry.Stamp{})
			return v.Refusal, entry.Next(entry.Origin, 1, entry.Stamp{}, *cmp.Or(body, new(entry.Body))).Position
		}
		wantRefusal, want := outcome(plain)
		if refusal, got := outcome(sent); refusal != wantRefusal || got != want {
			t.Errorf("it gives %v at %+v, and plain %v at %+v", refusal, got, wantRefusal, want)
		}
	})
}
