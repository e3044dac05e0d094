package watch

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
)

func packedVersion(plain, of []byte) *entry.KeyValue {
	return &entry.KeyValue{Key: []byte("k"), Value: entry.NameOf(plain).Value(entry.AppendPacked(nil, of)), ModRevision: 2, Version: 1, Lease: 7}
}

func TestEachPackedValueIsUnpackedOnceIntoAllItsEvents(t *testing.T) {
	var g gaps
	var got, want []Event
	for i := range 40 {
		value, old := bytes.Repeat([]byte{byte(i), 1}, 4000), bytes.Repeat([]byte{byte(i), 2}, 3000)
		kv, previous := packedVersion(value, value), packedVersion(old, old)
		got = append(got, g.encodeEvent(kv, previous), g.encodeEvent(kv, nil))
		want = append(want, encodeEvent(kv.WithValue(value), previous.WithValue(old)), encodeEvent(kv.WithValue(value), nil))
	}
	if len(g.list) != 80 {
		t.Errorf("80 values are to be unpacked %d times", len(g.list))
	}
	g.fill()
	for i := range got {
		if !bytes.Equal(got[i].bytes, want[i].bytes) || got[i].needsValue() {
			t.Fatalf("event %d is not what plain values give", i)
		}
	}
}

func TestWatchersGetPackedValuesLiveAndFromThePast(t *testing.T) {
	run(t, historytest.Options{RecentBytes: 64 << 10}, Options{}, func(r rig) {
		live, late := r.connect(), r.connect()
		live.watch(Request{Range: prefix(""), PrevKV: true})
		live.watch(Request{Range: prefix("")})
		for i := range 100 {
			if r.putLarge(machine(i%7), 20_000); i%30 == 0 {
				r.Flush()
			}
		}
		late.watch(Request{Range: prefix(""), PrevKV: true, Start: 2})
		settle()
		live.verify()
		late.verify()
	})
}

func TestAValueThatUnpacksWronglyEndsItsWatch(t *testing.T) {
	run(t, historytest.Options{}, Options{}, func(r rig) {
		stream := r.hub.NewStream()
		if err := stream.Watch(r.t.Context(), Request{Range: prefix("k")}); err != nil {
			r.t.Fatal(err)
		}
		settle()
		kv := packedVersion(make([]byte, 2000), bytes.Repeat([]byte{1}, 2000))
		kv.CreateRevision = 2
		state := r.History.Current()
		r.History.Publish(state.Apply(entry.Next(state.Position(), 1, entry.Stamp{}, entry.Body{Changes: []entry.KeyValue{*kv}})))
		settle()
		ended := errors.New("it has ended")
		err := stream.Send(r.t.Context(), func(sent *Response) error {
			if len(sent.Events) > 0 || sent.Canceled && !strings.Contains(sent.Reason, "does not give its plain bytes") {
				r.t.Errorf("the client is sent %+v", sent)
			}
			if sent.Canceled {
				return ended
			}
			return nil
		})
		if err != ended {
			r.t.Errorf("the stream ends with %v", err)
		}
	})
}

func TestTheHubLeavesUnpackingToSendersWithinABound(t *testing.T) {
	const valueBytes, streamBytes = 8 << 10, 16 << 10
	node := historytest.Start(t, historytest.Options{})
	hub := NewHub(node.History, Options{StreamBytes: streamBytes})
	hub.begin(node.Revision() + 1)
	var streams []*Stream
	value := bytes.Repeat([]byte("ab"), valueBytes/2)
	for i := range 4 * unfilledStreams * streamBytes / valueBytes {
		streams = append(streams, hub.NewStream())
		hub.goLive(&watcher{Request: Request{Range: prefix(machine(i))}, stream: streams[i], next: hub.live.next})
		kv := packedVersion(value, value)
		kv.Key, kv.Lease = []byte(machine(i)), 0
		e := &entry.Entry{Position: entry.Position{Revision: hub.live.next}, Body: entry.Body{Changes: []entry.KeyValue{*kv}}}
		hub.deliver([]entry.Record{{Entry: e, Previous: make([]*entry.KeyValue, 1)}}, 0)
	}
	left := 0
	for _, s := range streams {
		if !s.queue[0].Events[0].gaps[0].filled.Load() {
			left++
		}
		if r := &s.queue[0]; r.fillGaps() != nil || !bytes.HasSuffix(r.Events[0].bytes, value) {
			t.Fatal("a sender does not get the value")
		}
	}
	if want := 1 + unfilledStreams*streamBytes/valueBytes; left != want {
		t.Errorf("%d values are left to senders, want %d", left, want)
	}
}
