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
	g.fill(liveHelpersMax)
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
