package entry

import (
	"bytes"
	"reflect"
	"runtime"
	"testing"
	"weak"
)

// The collector does not look inside such a version, so any other pointer in it would be left dangling.
func TestAStocksVersionIsWholeAndPointsOnlyIntoItself(t *testing.T) {
	var stock Stock
	for _, keyBytes := range []int{0, 1, 31, 32, 33, 128} {
		for valueBytes := range SmallValueBytesMax + 2 {
			kv := &KeyValue{bytes.Repeat([]byte("k"), keyBytes), ValueAt(5, bytes.Repeat([]byte("v"), valueBytes)), 1, 2, 3, 4}
			own := stock.Unloaded(kv)
			if !own.Equal(kv) || own.NeedsLoading() != kv.Value.Large() || !reflect.DeepEqual(own, kv.Unloaded()) {
				t.Fatalf("%+v became %+v", kv, own)
			}
			start := reflect.ValueOf(own).Pointer()
			last := start + reflect.TypeFor[KeyValue]().Size() + uintptr(keyBytes)
			var check func(reflect.Value)
			check = func(v reflect.Value) {
				switch {
				case v.Kind() == reflect.Struct:
					for i := range v.NumField() {
						check(v.Field(i))
					}
				case v.CanInt(), v.CanUint(), v.IsNil():
				case v.Pointer() < start || v.Pointer() > last:
					t.Fatalf("with a key of %d bytes and a value of %d, a %v points elsewhere", keyBytes, valueBytes, v.Type())
				}
			}
			check(reflect.ValueOf(own).Elem())
		}
	}
}

func TestAVersionWithALongKeyKeepsThatAlive(t *testing.T) {
	own := new(Stock).Unloaded(&KeyValue{Key: make([]byte, len(withRoom)*sizeStepBytes+1)})
	key := weak.Make(&own.Key[0])
	if runtime.GC(); key.Value() == nil {
		t.Error("the key was collected")
	}
	runtime.KeepAlive(own)
}

func TestAnEntryKeepsAliveOnlyAFewSmallNeighbours(t *testing.T) {
	stock, after := &Stock{Neighbours: NeighboursMax}, Origin
	var made []*Entry
	var encodings [][]byte
	for i := range 1000 {
		value := make([]byte, 300)
		if i%7 == 0 {
			value = make([]byte, NeighbourBytesMax)
		}
		e := stock.Next(after, 1, Stamp{}, &Body{Changes: []KeyValue{{Key: []byte("key"), Value: ValueOf(value), Version: 1}}}, nil)
		made, encodings, after = append(made, e), append(encodings, bytes.Clone(e.Bytes())), e.Position
	}
	decoded, err := DecodeAll(encodings)
	if err != nil || !reflect.DeepEqual(decoded, made) {
		t.Fatalf("the entries decode to others: %v", err)
	}
	clear(encodings)
	for _, entries := range [][]*Entry{made, decoded} {
		held, all := entries[500], make([]weak.Pointer[byte], 800) // the stock has the last ones
		for i := range all {
			all[i] = weak.Make(&entries[i].Bytes()[0])
		}
		clear(entries)
		runtime.GC()
		for i, encoding := range all {
			if far := len(held.Bytes())*max(i-500, 500-i) > NeighboursMax*NeighbourBytesMax; encoding.Value() != nil && (far || i%7 == 0) {
				t.Fatalf("entry 500 keeps entry %d alive", i)
			}
		}
		runtime.KeepAlive(held)
	}
}
