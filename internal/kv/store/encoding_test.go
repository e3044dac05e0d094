package store

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/auth"
)

var sampleCommands = []Command{
	grant(1, 60), grant(2, 60), putLeased("a", "1", 1), swap([]byte("b"), 0, []byte("2")),
	renew(1, -2), {Kind: KindRevoke, Lease: 2}, {Kind: KindCompact, Revision: 2}, {Kind: KindClock}, fence,
	{Kind: KindTokens, Tokens: []auth.TokenRecord{{Expiry: 2}}, Wall: 1},
}

func sampleLeader() *leader {
	l := newLeader()
	for i, c := range sampleCommands {
		l.propose(Proposal{Command: c, ID: l.newID(i)})
		l.pass(100)
	}
	return l
}

func TestLoadRefusesWhatNoStateWrote(t *testing.T) {
	l := sampleLeader()
	meta, keys := l.AppendMeta(nil), allKeys(l)
	if s, err := Load(meta, [][]*entry.KeyValue{keys[:1], nil, keys[1:]}); err != nil || !bytes.Equal(s.AppendMeta(nil), meta) {
		t.Errorf("a state did not survive loading: %v", err)
	}
	if _, err := Load(meta, [][]*entry.KeyValue{keys[1:], keys[:1]}); !errors.Is(err, codec.ErrCorrupt) {
		t.Errorf("parts out of order: %v", err)
	}
	for _, version := range []byte{metaVersion - 1, metaVersion + 1} {
		if _, err := Load(slices.Concat([]byte{version}, meta[1:]), nil); !errors.Is(err, codec.ErrUnknownVersion) {
			t.Errorf("version %d: %v", version, err)
		}
	}
}

func TestEveryVerdictSurvivesEncoding(t *testing.T) {
	for refusal := range refusalEnd {
		for bits := range 16 {
			v := Result{Revision: 7, Clock: int64(bits & 1), Wrote: bits&2 != 0, Succeeded: bits&4 != 0, NoOp: bits&8 != 0, Refusal: refusal}
			r := codec.NewReader(v.Append(nil))
			if got := ReadResult(&r); !reflect.DeepEqual(got, v) || r.Finish() != nil {
				t.Fatalf("%+v reads as %+v", v, got)
			}
		}
	}
}

func TestAKeyDoesNotKeepALargeEntryAlive(t *testing.T) {
	l := newLeader()
	both := put("a", "first")
	both.Txn.Success = append(both.Txn.Success, put("b", "second").Txn.Success...)
	l.do(both)
	clear(l.records[0].Bytes())
	if kv := l.Get([]byte("b")); kv == nil || string(kv.Value.Bytes()) != "second" {
		t.Fatal("the key's bytes are the entry's")
	}
}

func FuzzProposal(f *testing.F) {
	l := sampleLeader()
	for i, c := range sampleCommands {
		f.Add(Proposal{Command: c, ID: l.newID(100 + i), Repeat: i%2 == 0}.Append(nil))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		p, err := DecodeProposal(b)
		if err != nil {
			return
		}
		encoded := p.Append(nil)
		if again, err := DecodeProposal(encoded); err != nil || !bytes.Equal(again.Append(nil), encoded) || len(p.Command.Append(nil)) > p.Command.Size() {
			t.Fatalf("%v does not survive encoding: %v", p, err)
		}
		v := (&leader{State: l.State, epoch: 2, now: l.now, deadlines: NewDeadlines(l.now.Clock)}).propose(p)
		v.Leases = nil // package wire encodes these
		if r := codec.NewReader(v.Append(nil)); !reflect.DeepEqual(ReadResult(&r), v) {
			t.Fatalf("%+v does not survive encoding", v)
		}
	})
}

func FuzzEffects(f *testing.F) {
	for _, record := range sampleLeader().records {
		f.Add(record.Effects)
	}
	f.Add((&effects{tokens: []auth.TokenRecord{{Expiry: 1}}}).append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		DedupRecordOf(&entry.Entry{Body: entry.Body{Effects: b}})
		if fx, err := decodeEffects(b); err == nil {
			if again, err := decodeEffects(fx.append(nil)); err != nil || !bytes.Equal(again.append(nil), fx.append(nil)) {
				t.Fatalf("%+v does not survive encoding: %v", fx, err)
			}
		}
	})
}

func FuzzMeta(f *testing.F) {
	f.Add(Empty().AppendMeta(nil))
	f.Add(sampleLeader().AppendMeta(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		if s, err := Load(b, nil); err == nil {
			if _, err := Load(s.AppendMeta(nil), nil); err != nil {
				t.Fatal(err)
			}
		}
	})
}
