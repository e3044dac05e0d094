package node

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/replication/transport"
)

func TestAFollowerThatLagsGetsTheParcelsThatOthersGot(t *testing.T) {
	log := make([][]byte, 10)
	for i := range log {
		log[i] = bytes.Repeat([]byte{byte(i)}, 4<<10)
	}
	p := parcels{bytesMax: 1 << 20}
	for _, step := range [][][]byte{log[0:3], log[3:4], log[4:7], log[7:10]} {
		p.add(new(transport.Batch), step)
	}
	var got, want transport.Batch
	p.add(&got, log[1:9])
	want.Add(log[1:3]...)
	want.AddParcel(p.runs[1])
	want.AddParcel(p.runs[2])
	want.Add(log[7:9]...)
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}

	// A later epoch has replaced the end of a run.
	got, want = transport.Batch{}, transport.Batch{}
	p.add(&got, [][]byte{log[7], log[8], {99}})
	if want.Add(log[7], log[8], []byte{99}); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}

	p.add(&got, [][]byte{make([]byte, p.bytesMax-2*parcelCostBytes)})
	if len(p.runs) != 1 || len(p.byFirst) != 1 {
		t.Errorf("%d runs are kept beyond the bound", len(p.byFirst)-1)
	}
}

func TestTheLogSharesOnlyTheParcelsThatAStreamPacksToo(t *testing.T) {
	p := parcels{bytesMax: 1 << 20}
	var entries []*entry.Entry
	var last entry.Position
	for _, lean := range [][]bool{{true, true}, {true, false}} {
		e := entry.Next(last, 1, entry.Stamp{}, entry.Body{Changes: []entry.KeyValue{{Key: bytes.Repeat([]byte("k"), 4<<10)}}})
		entries, last = append(entries, e), e.Position
		for _, lean := range lean {
			p.add(&transport.Batch{Lean: lean}, [][]byte{e.Bytes()})
		}
	}
	if runs := p.startingAmong(entries); len(runs) != 1 || !runs[0].StartsWith(entries[1].Bytes()) {
		t.Errorf("the log would keep %d packed copies, want the second's alone", len(runs))
	}
}
