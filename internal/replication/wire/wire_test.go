package wire

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/format/interest"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/replication/replica"
)

// fill sets field i of a message, or all for i < 0, to something that is not zero.
func fill(m protocol.Message, i int) protocol.Message {
	first := entry.Next(entry.Origin, 1, entry.Stamp{}, entry.Body{Effects: []byte("x")})
	h := head.Head{Counter: 1, Lease: time.Second, Manifest: head.Manifest{Tip: entry.Origin}}
	h.SetReplicas(3)
	samples := []any{
		true, "name", time.Second, protocol.Learner, first.Position,
		[]*entry.Entry{first, entry.Next(first.Position, 1, entry.Stamp{}, entry.Body{})},
		&head.Version{Head: h, ETag: "tag"},
		&store.Proposal{Command: store.Command{Kind: store.KindCompact, Revision: 5}, ID: store.RequestID{Nonce: [16]byte{1}, Since: 2}, Repeat: true},
		head.Settings{Replicas: 5, Periods: head.Periods{Retention: 1, RestorePeriod: 2, DeleteGrace: 3}},
		protocol.Line{Award: 4, Until: time.Hour, QuorumAt: -time.Second},
		store.Result{Revision: 7, Wrote: true},
		head.NodeVersion{Node: head.Node{Serial: 4, Seen: h.Mark()}, ETag: "tag"},
		head.Member{Name: "leader", Incarnation: 3},
		[]int64{2, 1 << 50},
		interest.NewFilter([]interest.Prefix{interest.PrefixOf([]byte("key"))}),
		protocol.Append{Epoch: 2, Entries: []*entry.Entry{first}},
	}
	v := reflect.ValueOf(m).Elem()
	for f := range v.NumField() {
		if field := v.Field(f); i < 0 || i == f {
			if s := slices.IndexFunc(samples, func(s any) bool { return reflect.TypeOf(s) == field.Type() }); s >= 0 {
				field.Set(reflect.ValueOf(samples[s]))
			} else {
				field.SetUint(1<<60 + uint64(f))
			}
		}
	}
	return m
}

func TestEveryFieldOfEveryMessageArrives(t *testing.T) {
	var sent []protocol.Message
	var frames [][]byte
	for _, empty := range messages {
		for i := -1; i < reflect.TypeOf(empty()).Elem().NumField(); i++ {
			m := fill(empty(), i)
			sent, frames = append(sent, m), append(frames, Encode(m)...)
		}
	}
	got, err := Decode(frames)
	if err != nil || len(got) != len(sent) {
		t.Fatalf("decoded %d of %d messages: %v", len(got), len(sent), err)
	}
	for i := range sent {
		if !reflect.DeepEqual(got[i], sent[i]) {
			t.Errorf("sent %T%+v, got %+v", sent[i], sent[i], got[i])
		}
	}
}

func TestAMessageWithoutAllItsEntriesIsRefused(t *testing.T) {
	frames := Encode(fill(new(protocol.Append), -1))
	if _, err := Decode(frames[:len(frames)-1]); err == nil {
		t.Error("it was accepted")
	}
}

func FuzzDecode(f *testing.F) {
	separator := []byte("\x00frame\x00")
	for _, empty := range messages {
		f.Add(bytes.Join(Encode(fill(empty(), -1)), separator))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		decoded, _ := Decode(bytes.Split(b, separator))
		for _, m := range decoded {
			if _, err := Decode(Encode(m)); err != nil {
				t.Fatalf("%+v does not survive a second trip: %v", m, err)
			}
		}
	})
}

func TestAReplyCarriesARenewalsTTLs(t *testing.T) {
	sent := &replica.Reply{Serial: 1, Verdict: store.Result{Succeeded: true, Leases: []store.LeaseResult{
		{TTL: store.LeaseTTLMax}, {}, {TTL: 2, Expiry: 7, Pending: true}, {Refusal: store.OtherSender - 1}}}}
	if got, err := Decode(Encode(sent)); err != nil || !reflect.DeepEqual(got[0], sent) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestOnlyAnAppendThatSaysSoMayHaveThinEntries(t *testing.T) {
	change := entry.KeyValue{Key: []byte("key"), Value: entry.ValueOf(make([]byte, 5000)), Version: 1}
	whole := entry.Next(entry.Origin, 1, entry.Stamp{}, entry.Body{Changes: []entry.KeyValue{change}})
	thin := []*entry.Entry{whole.Thinned(), entry.Next(whole.Position, 1, entry.Stamp{}, entry.Body{})}
	got, err := Decode(Encode(&protocol.Append{Entries: thin, MayThin: true}))
	if err != nil || !reflect.DeepEqual(got[0].(*protocol.Append).Entries, thin) {
		t.Fatalf("got %+v, %v", got, err)
	}
	if e := thin[0]; !e.Thin() || thin[1].Thin() || e.Position != whole.Position || len(e.Bytes()) > 100 || !e.Changes[0].NeedsLoading() || whole.Changes[0].NeedsLoading() {
		t.Errorf("%+v is not the thin form of %+v", e, whole)
	}
	for _, m := range []protocol.Message{&protocol.Append{Entries: thin}, &protocol.Fetched{Entries: thin}, &protocol.Custody{Entries: thin}} {
		if _, err := Decode(Encode(m)); err == nil {
			t.Errorf("a %T is taken with a thin entry", m)
		}
	}
}
