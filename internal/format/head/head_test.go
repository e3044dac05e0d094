package head

import (
	"bytes"
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

func sampleHead() Head {
	a, b := Member{"a", 1<<63 + 1}, Member{"b", 2}
	h := Head{Cluster: 1<<64 - 1, Counter: 9, Epoch: 2, Holder: a, Lease: time.Second, Voters: Voters{a, b}, Manifest: Manifest{Tip: entry.Origin}}
	h.SetReplicas(3)
	return h
}

func TestAHeadDecodesToItself(t *testing.T) {
	h := sampleHead()
	if got, err := Decode(h.Encode()); err != nil || !reflect.DeepEqual(got, h) {
		t.Fatalf("got %+v, %v; want %+v", got, err, h)
	}
}

func TestAHeadWithAnInlineChunkKeepsItsBytes(t *testing.T) {
	h := sampleHead()
	h.Chunks = []Chunk{{Inline: "\xff\x00 no text"}}
	stored := h.Encode()
	if got, err := Decode(stored); err != nil || !reflect.DeepEqual(got, h) {
		t.Fatalf("%s decodes to %+v, %v", stored, got, err)
	}
}

func TestAnAlteredHeadIsRefused(t *testing.T) {
	h := sampleHead()
	for _, c := range []struct {
		from, to string
		want     error
	}{
		{`"epoch":2`, `"epoch":3`, codec.ErrCorrupt},
		{`"format":12`, `"format":9`, codec.ErrUnknownVersion},
		{`"format":12`, `"format":13`, codec.ErrUnknownVersion},
		{`}}`, ``, codec.ErrCorrupt},
	} {
		if _, err := Decode(bytes.Replace(h.Encode(), []byte(c.from), []byte(c.to), 1)); !errors.Is(err, c.want) {
			t.Errorf("with %s for %s: got %v, want %v", c.to, c.from, err, c.want)
		}
	}
}

func TestAHeadOfTheLastFormatIsRead(t *testing.T) {
	h := sampleHead()
	if got, err := Decode(wrapAs(10, h)); err != nil || !reflect.DeepEqual(got, h) {
		t.Fatalf("got %+v, %v", got, err)
	}
}

func TestAHeadWithAFieldFromALaterBuildIsRefused(t *testing.T) {
	later := struct {
		Head
		Novelty int
	}{sampleHead(), 1}
	if _, err := Decode(wrapAs(Format, later)); !errors.Is(err, codec.ErrUnknownVersion) {
		t.Fatal(err)
	}
}

func TestJSONWithoutTheEnvelopeIsDamageAndNotAnotherVersion(t *testing.T) {
	for _, text := range []string{`{}`, `null`, string(mustMarshal(sampleHead()))} {
		if _, err := Decode([]byte(text)); !errors.Is(err, codec.ErrCorrupt) {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestSealsMeetEveryQuorum(t *testing.T) {
	for replicas := 1; replicas <= ReplicasMax; replicas++ {
		var h Head
		h.SetReplicas(replicas)
		for n := h.Quorum; n <= replicas; n++ {
			if h.Voters = make(Voters, n); h.Seals()+h.Quorum <= n {
				t.Errorf("%d seals and a quorum of %d can miss each other among %d voters", h.Seals(), h.Quorum, n)
			}
		}
	}
}

func FuzzDecodeHeadAndNode(f *testing.F) {
	h := sampleHead()
	f.Add(h.Encode())
	f.Add((&Node{Member: h.Holder, Serial: 1}).Encode())
	f.Add(h.Mark().Encode())
	f.Add((&SavedLog{Node: "a", Seen: h.Mark(), Chunks: h.Chunks}).Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if h, err := Decode(b); err == nil && len(h.Voters) > 0 && h.Seals() < 1 {
			t.Fatalf("accepted a head that needs no seals: %+v", h)
		}
		DecodeNode(b)
		DecodeMark(b)
		DecodeSavedLog(b)
	})
}
