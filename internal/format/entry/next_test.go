package entry

import (
	"math/rand/v2"
	"reflect"
	"testing"
)

func TestANewEntryIsWhatItsBytesDecodeTo(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var given [][]byte
	some := func() []byte {
		sizes := [...]int{0, 1, 100, SmallValueBytesMax, SmallValueBytesMax + 1, 5000}
		b := make([]byte, sizes[random.IntN(len(sizes))])
		for i := range b {
			b[i] = byte(random.Int())
		}
		given = append(given, b)
		return b
	}
	stocks := [...]*Stock{nil, {Neighbours: NeighboursMax}}
	salts := [...]Salt{nil, nil, random.Uint64}
	var made []*Entry
	for after := Origin; len(made) < 1000; after = made[len(made)-1].Position {
		body := Body{Effects: some()}
		for range random.IntN(4) {
			body.Changes = append(body.Changes, KeyValue{some(), ValueOf(some()), random.Int64(), random.Int64(), random.Int64N(3), -random.Int64N(3)})
		}
		if len(body.Changes) == 0 && random.IntN(2) == 0 {
			body.JumpTo = after.Revision + 1000
		}
		if len(made)%5 == 0 {
			want := Next(after, 3, Stamp{}, body)
			if made = append(made, Salt(nil).NextInPlace(after, 3, Stamp{}, body)); !reflect.DeepEqual(made[len(made)-1], want) {
				t.Fatalf("entry %v differs if it is made in place", want.Position)
			}
			continue
		}
		made = append(made, stocks[len(made)%2].Next(after, 3, Stamp{random.Int64(), random.Int64(), timingAfter(after, random)}, &body, salts[len(made)%3]))
	}
	for _, b := range given {
		clear(b) // no entry may share it
	}
	for _, e := range made {
		if decoded, err := Decode(e.Bytes()); err != nil || !reflect.DeepEqual(decoded, e) {
			t.Fatalf("%+v decodes to %+v, %v", e, decoded, err)
		}
	}
}

func TestOnlySeveralChangesAreTakenOver(t *testing.T) {
	for _, n := range []int{1, 2} {
		body := Body{Changes: make([]KeyValue, n)}
		if e := Salt(nil).NextInPlace(Origin, 1, Stamp{}, body); (&e.Changes[0] == &body.Changes[0]) != (n > 1) {
			t.Errorf("an entry of %d changes has the wrong memory", n)
		}
	}
}
