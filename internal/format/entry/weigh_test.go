package entry

import "testing"

func TestAWeighedRecordKnowsItsSizeWithoutItsVersions(t *testing.T) {
	e := Next(Origin, 1, Stamp{}, Body{Changes: []KeyValue{{Key: []byte("a")}, {Key: []byte("bb")}, {Key: []byte("c")}}})
	small, large := &KeyValue{Key: []byte("a"), Value: ValueOf(make([]byte, 10))}, &KeyValue{Key: []byte("bb"), Value: ValueOf(make([]byte, 1000))}
	r := Record{Entry: e, Previous: []*KeyValue{small, large, nil}}
	want := int64(OverheadBytes + len(e.Bytes()) + 5*versionOverheadBytes + 3 + 1010)
	weighed := r.Weighed()
	if got := r.Size(); got != want || r.IsWeighed() {
		t.Errorf("the size is %d, want %d", got, want)
	}
	if clear(r.Previous); weighed.Size() != want || !weighed.IsWeighed() {
		t.Errorf("once weighed, the size is %d, want %d", weighed.Size(), want)
	}
}
