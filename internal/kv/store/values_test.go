package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

func large(letter string) string { return strings.Repeat(letter, 1000) }

// when returns c, done only if the value of a key, or of all from it to end, compares so.
func when(key, end string, result pb.Compare_CompareResult, value string, c Command) Command {
	c.Txn.Compare = append(c.Txn.Compare, &pb.Compare{
		Key: []byte(key), RangeEnd: []byte(end), Target: pb.Compare_VALUE, Result: result, TargetUnion: &pb.Compare_Value{Value: []byte(value)},
	})
	return c
}

func touch(key string) Command { return Put(&pb.PutRequest{Key: []byte(key), IgnoreValue: true}) }

func nested(c Command) Command {
	return only(&pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: c.Txn}})
}

func keysOf(kvs []*entry.KeyValue) (keys string) {
	for _, kv := range kvs {
		keys += string(kv.Key)
	}
	return keys
}

// withLargeValues returns a leader whose keys a, b and c have large values of those letters.
func withLargeValues() *leader {
	l := newLeader()
	l.do(together(put("a", large("a")), put("b", large("b"))))
	l.do(put("c", large("c")))
	return l
}

func TestADecisionAsksForJustTheValuesThatItNeedsAndLeavesNoTrace(t *testing.T) {
	l := withLargeValues()
	for _, c := range []struct {
		what    string
		command Command
		needs   string
	}{
		{"a put with prev_kv", Put(&pb.PutRequest{Key: []byte("a"), PrevKv: true}), ""},
		{"a deletion with prev_kv", DeleteRange(&pb.DeleteRangeRequest{Key: []byte("a"), PrevKv: true}), ""},
		{"a compare of revisions", swap([]byte("a"), 2, nil), ""},
		{"a compare with another length", when("a", "", pb.Compare_EQUAL, "a", put("x", "")), ""},
		{"keeping a value that it has just put", together(put("a", large("z")), touch("a")), ""},
		{"a compare with the same length", when("a", "", pb.Compare_NOT_EQUAL, large("z"), put("x", "")), "a"},
		{"an ordering", when("a", "", pb.Compare_LESS, "b", put("x", "")), "a"},
		{"a range", when("a", "z", pb.Compare_GREATER, "", put("x", "")), "abc"},
		{"a nested compare", nested(when("b", "", pb.Compare_EQUAL, large("b"), touch("c"))), "bc"},
		{"one value twice", when("a", "", pb.Compare_EQUAL, large("a"), together(touch("a"), touch("a"))), "a"},
		{"an error behind a compare", when("a", "", pb.Compare_EQUAL, large("z"), touch("absent")), "a"},
	} {
		var operands Operands
		v, body := l.DecideWithin(Quota{}, &operands, Proposal{Command: c.command, ID: l.newID(1), Repeat: true}, l.now)
		missing := v.Refusal == ValuesMissing
		// A repeat that gets any verdict is logged.
		if keysOf(operands.Needed) != c.needs || missing != (c.needs != "") || missing != (body == nil) {
			t.Errorf("%s needs %q, with %+v and %+v; want %q", c.what, keysOf(operands.Needed), v, body, c.needs)
		}
	}
}

func TestAValueThatWasLoadedIsNotTakenForItsSuccessor(t *testing.T) {
	l := withLargeValues()
	p, operands := Proposal{Command: when("a", "", pb.Compare_EQUAL, large("a"), put("x", ""))}, new(Operands)
	l.DecideWithin(Quota{}, operands, p, l.now)
	if operands.Loaded = operands.Needed; l.loadValues(operands.Loaded) != nil {
		t.Fatal("the value cannot be loaded")
	}
	l.do(put("a", large("z")))
	if v, _ := l.DecideWithin(Quota{}, operands, p, l.now); v.Refusal != ValuesMissing || !operands.Needed[0].Equal(l.Get([]byte("a"))) {
		t.Errorf("got %+v", v)
	}
}

func TestALoadersFailureIsNoVerdictAndNoAnswer(t *testing.T) {
	l, failure := withLargeValues(), errors.New("no bucket")
	fail := func([]*entry.KeyValue) error { return failure }
	if _, body, err := l.DecideLoading(Proposal{Command: touch("a")}, l.now, fail); body != nil || err != failure {
		t.Errorf("a decision gives %+v, %v", body, err)
	}
	read := func(r *pb.RangeRequest) Command {
		r.Key, r.RangeEnd = []byte("a"), []byte("z")
		return only(&pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: r}})
	}
	for i, c := range []struct {
		Command
		want error
	}{
		{read(&pb.RangeRequest{}), failure},
		{read(&pb.RangeRequest{KeysOnly: true, SortTarget: pb.RangeRequest_VALUE}), failure},
		{read(&pb.RangeRequest{KeysOnly: true}), nil},
		{nested(when("a", "", pb.Compare_EQUAL, large("a"), put("x", ""))), failure},
		{Put(&pb.PutRequest{Key: []byte("a"), PrevKv: true}), failure},
		{DeleteRange(&pb.DeleteRangeRequest{Key: []byte("b"), PrevKv: true}), failure},
		{DeleteRange(&pb.DeleteRangeRequest{Key: []byte("c")}), nil},
	} {
		if response, err := Answer(c.Txn, l.do(c.Command), l.at, fail, weightless{}); err != c.want {
			t.Errorf("case %d: %v, %v", i, response, err)
		}
	}
}

func TestTheBoundOnOperandsDoesNotDependOnWhichAreInMemory(t *testing.T) {
	const fitting = 4
	l, value := newLeader(), make([]byte, OperandBytesMax/fitting)
	kvs := manyKeys(fitting+1, value, 0)
	for i, kv := range kvs {
		kv.Value = entry.ValueAt(i, value)
		kvs[i] = kv.Unloaded()
	}
	l.load(kvs)
	loadValues := func(kvs []*entry.KeyValue) error {
		if bytes := UnloadedBytes(kvs); bytes > OperandBytesMax {
			t.Errorf("%d bytes are loaded at once", bytes)
		}
		for i, kv := range kvs {
			kvs[i] = kv.WithValue(value)
		}
		return nil
	}
	last := string(kvs[fitting].Key)
	for i, c := range []struct {
		Command
		want Refusal
	}{
		{when("/", last, pb.Compare_GREATER, "", put("x", "")), Accepted},
		{when("/", last, pb.Compare_GREATER, "", when("/", last, pb.Compare_GREATER, "", put("x", ""))), Accepted},
		{when("/", "0", pb.Compare_GREATER, "", put("x", "")), TooLarge},
		{when("/", last, pb.Compare_GREATER, "", touch(last)), TooLarge},
		{when("/", "0", pb.Compare_LESS, "", put("x", "")), Accepted}, // it fails at the first key
	} {
		p := Proposal{Command: c.Command}
		inMemory, _ := l.DecideWithin(Quota{}, &Operands{Find: func(entry.ValueID) ([]byte, bool) { return value, true }}, p, l.now)
		loaded, _, err := l.DecideLoading(p, l.now, loadValues)
		if inMemory.Refusal != c.want || loaded.Refusal != c.want || err != nil {
			t.Errorf("case %d: %v from memory, and %v, %v if loaded", i, inMemory.Refusal, loaded.Refusal, err)
		}
	}
}

func TestLargeValuesCountAgainstTheQuotasBytesButNotItsMemory(t *testing.T) {
	const keys = 10
	fill := func(q Quota, valueBytes int) (l *leader) {
		l = newLeader()
		for i := 0; i < 100 && l.within(q, Proposal{Command: put(fmt.Sprintf("%02d", i), strings.Repeat("x", valueBytes))}) == Accepted; i++ {
		}
		return l
	}
	memory := Quota{MemoryBytes: keys * (2 + keyOverheadBytes)}
	if n := fill(Quota{Bytes: keys * 10_002}, 10_000).Keys(); n != keys {
		t.Errorf("the bytes have room for %d large values", n)
	}
	if n := fill(memory, entry.SmallValueBytesMax).Keys(); n != keys/2 {
		t.Errorf("the memory has room for %d small values", n)
	}
	l := fill(memory, 10_000)
	if l.Keys() != keys || l.MemoryBytes() != memory.MemoryBytes {
		t.Fatalf("the memory has room for %d large values, in %d bytes", l.Keys(), l.MemoryBytes())
	}
	if got := l.within(memory, Proposal{Command: put("00", strings.Repeat("x", 20_000))}); got != Accepted {
		t.Errorf("a larger value that takes no more memory: %v", got)
	}
}

func TestASeedsLargeValuesGetDistinctIDsWhateverTheirOrder(t *testing.T) {
	var keys []*entry.KeyValue
	for i, value := range []string{large("a"), "small", large("a"), large("b"), large("c")} {
		revision := int64(5 + i/4)
		keys = append(keys, &entry.KeyValue{Key: []byte{'a' + byte(i)}, Value: entry.ValueOf([]byte(value)), CreateRevision: 2, ModRevision: revision, Version: 2})
	}
	s, err := (&Seed{Revision: 6, Keys: keys}).State()
	slices.Reverse(keys)
	reversed, errReversed := (&Seed{Revision: 6, Keys: keys}).State()
	if err := errors.Join(err, errReversed); err != nil {
		t.Fatal(err)
	}
	places := map[[2]int64]bool{}
	for _, given := range keys {
		kv := s.Get(given.Key)
		if !bytes.Equal(kv.Value.Bytes(), given.Value.Bytes()) || !kv.Equal(reversed.Get(kv.Key)) {
			t.Errorf("%s is %+v", given.Key, kv)
		}
		if id := kv.ValueID(); kv.Value.Large() {
			place := [2]int64{id.Revision, int64(id.Ordinal)}
			if places[place] || !id.Matches(given.Value.Bytes()) {
				t.Errorf("%s has %v, which is taken or does not match", given.Key, id)
			}
			places[place] = true
		}
	}
}
