package codec

import (
	"bytes"
	"encoding/binary"
	"errors"
	"strings"
	"testing"
)

// sample is a byte string, a bool, a uvarint and a uint64.
var sample = []byte{2, 'h', 'i', 1, 0xac, 0x02, 7, 0, 0, 0, 0, 0, 0, 0}

func readSample(r *Reader) (string, bool, uint64, uint64) {
	return string(r.Bytes()), r.Bool(), r.Uvarint(), r.Uint64()
}

func TestFieldsAreReadAsTheyWereWritten(t *testing.T) {
	b := AppendBool(AppendBytes(nil, "hi"), true)
	b = binary.LittleEndian.AppendUint64(binary.AppendUvarint(b, 300), 7)
	if !bytes.Equal(b, sample) {
		t.Fatalf("wrote %v, want %v", b, sample)
	}
	r := NewReader(b)
	text, flag, varint, fixed := readSample(&r)
	if err := r.Finish(); err != nil || text != "hi" || !flag || varint != 300 || fixed != 7 {
		t.Errorf("read %q, %v, %d, %d: %v", text, flag, varint, fixed, err)
	}
}

func TestInputThatIsTooShortOrTooLongIsCorrupt(t *testing.T) {
	longer := append(bytes.Clone(sample), 0)
	for n := range len(longer) + 1 {
		r := NewReader(longer[:n])
		readSample(&r)
		if err := r.Finish(); errors.Is(err, ErrCorrupt) != (n != len(sample)) {
			t.Errorf("%d bytes of %d: %v", n, len(sample), err)
		}
	}
}

func TestAfterAFailureEveryReadIsZeroAndTheFirstReasonIsKept(t *testing.T) {
	r := NewReader(sample)
	r.Fail("the first reason")
	if text, flag, varint, fixed := readSample(&r); text != "" || flag || varint != 0 || fixed != 0 {
		t.Errorf("read %q, %v, %d, %d after a failure", text, flag, varint, fixed)
	}
	if err := r.Finish(); err == nil || !strings.Contains(err.Error(), "the first reason") {
		t.Errorf("got %v, want the first reason", err)
	}
}

func TestACountIsNeverMoreThanTheBytesThatFollow(t *testing.T) {
	for claimed, want := range map[uint64]int{3: 3, 4: 0, 1 << 40: 0} {
		r := NewReader(append(binary.AppendUvarint(nil, claimed), "abc"...))
		if got := r.Count(); got != want || (r.Err() != nil) != (want == 0) {
			t.Errorf("a count of %d before 3 bytes was read as %d: %v", claimed, got, r.Err())
		}
	}
}

func TestAppendingToAFieldLeavesTheNextOneAlone(t *testing.T) {
	r := NewReader(AppendBytes(AppendBytes(nil, "key"), "value"))
	_ = append(r.Bytes(), 0) // as when a key is turned into the end of a range
	if got := string(r.Bytes()); got != "value" {
		t.Errorf("the next field became %q", got)
	}
}
