package store

import (
	"bytes"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/auth"
)

const sourceID = 77

func etcdPut(key string, created, version, lease int64) entry.KeyValue {
	return entry.KeyValue{Key: []byte(key), Value: entry.ValueOf([]byte("v")), CreateRevision: created, ModRevision: created, Version: version, Lease: lease}
}

// following returns a store at revision 10 of an etcd, with the key "a".
func following(t testing.TB) *State {
	s, err := (&Seed{Revision: 10, Source: sourceID, Keys: []*entry.KeyValue{new(etcdPut("a", 5, 1, 0))}}).State()
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func afterImport(s *State, im Import) (*State, Refusal) {
	for {
		v, body := s.Decide(Proposal{Command: Command{Kind: KindImport, Import: &im}, Caller: auth.Node}, s.Stamp())
		if body == nil {
			return s, v.Refusal
		}
		s, _ = s.Apply(entry.Next(s.Position(), 2, s.Stamp(), *body))
	}
}

func sampleImport() Import {
	return Import{
		Source: sourceID, After: 10, Switch: true, Keys: 2, Leases: []Lease{{ID: 9, TTL: 5}},
		Revisions: [][]entry.KeyValue{{etcdPut("b", 11, 1, 9), etcdPut("a", 5, 2, 0)}, {{Key: []byte("a")}, etcdPut("a", 12, 1, 0)}},
	}
}

func TestAnImportStopsAtWhateverDoesNotFitTheStore(t *testing.T) {
	for name, c := range map[string]struct {
		spoil    func(*Import)
		refusal  Refusal
		revision int64
	}{
		"another etcd":             {func(im *Import) { im.Source++ }, Accepted, 10},
		"a gap":                    {func(im *Import) { im.After++ }, FutureRevision, 10},
		"a missed put":             {func(im *Import) { im.Revisions[0][1].Version++ }, KeyNotFound, 10},
		"a key that was made anew": {func(im *Import) { im.Revisions[0][1].CreateRevision++ }, KeyNotFound, 10},
		"a deletion of nothing":    {func(im *Import) { im.Revisions[1] = []entry.KeyValue{{Key: []byte("c")}} }, KeyNotFound, 11},
		"another number of keys":   {func(im *Import) { im.Keys++ }, KeyNotFound, 12},
		"a key without its lease":  {func(im *Import) { im.Leases[0].ID++ }, LeaseNotFound, 12},
		"a switch in the past":     {func(im *Import) { im.After, im.Revisions, im.Keys = 9, nil, 1 }, FutureRevision, 10},
	} {
		im := sampleImport()
		c.spoil(&im)
		if s, refusal := afterImport(following(t), im); refusal != c.refusal || s.Revision() != c.revision || !s.Source().Importing() {
			t.Errorf("%s: %v at revision %d, with %+v", name, refusal, s.Revision(), s.Source())
		}
	}
}

func TestAnImportEndsForGoodWithTheSwitch(t *testing.T) {
	first, whole := sampleImport(), sampleImport()
	first.Revisions, first.Switch = first.Revisions[:1], false
	s, _ := afterImport(following(t), first)
	s, refusal := afterImport(s, whole)
	if l, _ := s.Lease(9); refusal != Accepted || s.Source() != (Source{sourceID, 12}) || l.Expiry != 5000+SwitchGraceMillis {
		t.Fatalf("%v, with %+v and %+v", refusal, s.Source(), l)
	}
	if loaded, err := Load(s.AppendMeta(nil), nil); err != nil || loaded.Source() != s.Source() {
		t.Fatalf("the switch did not survive a snapshot: %v", err)
	}
	if later, _ := afterImport(s, Import{Source: sourceID, After: 12, Revisions: [][]entry.KeyValue{{etcdPut("c", 13, 1, 0)}}}); later != s {
		t.Fatal("a revision of etcd's was taken after the switch")
	}
}

func FuzzImport(f *testing.F) {
	im := sampleImport()
	im.Policy = &auth.Edit{Settings: auth.Settings{Revision: 3, Salt: []byte("salt")}}
	f.Add(im.append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		c, err := DecodeCommand(append([]byte{byte(KindImport)}, b...))
		if err != nil {
			return
		}
		encoded := c.Append(nil)
		if again, err := DecodeCommand(encoded); err != nil || !bytes.Equal(again.Append(nil), encoded) || len(encoded) > c.Size() {
			t.Fatalf("%+v does not survive encoding: %v", c.Import, err)
		}
		s, _ := afterImport(following(t), *c.Import)
		if again, _ := afterImport(s, *c.Import); again != s {
			t.Fatalf("a second copy of %+v changed the store", c.Import)
		}
	})
}

// Once it has switched, etcd takes no writes for good.
func TestNoSwitchLeavesAStoreThatIsFull(t *testing.T) {
	s := following(t)
	used := s.usage()
	p := Proposal{Caller: auth.Node, Command: Command{Kind: KindImport, Import: &Import{Source: sourceID, After: 10, Switch: true, Keys: 1, Leases: []Lease{{ID: 9, TTL: 5}}}}}
	for q, want := range map[Quota]Refusal{
		{Bytes: used.bytes}: NoSpace,
		{DiskFull: true}:    NoSpace,
		{MemoryBytes: used.memory + leaseOverheadBytes}:                            NoSpace,
		{Bytes: used.bytes + 1, MemoryBytes: used.memory + leaseOverheadBytes + 1}: Accepted,
	} {
		if v, body := s.DecideWithin(q, new(Operands), p, s.Stamp()); v.Refusal != want || (body != nil) != (want == Accepted) {
			t.Errorf("within %+v: %v, and an entry: %t", q, v.Refusal, body != nil)
		}
	}
}
