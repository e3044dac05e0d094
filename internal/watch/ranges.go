package watch

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// hashedPrefixBytesMax bounds how many prefixes of a key are looked up, and how long each takes.
const hashedPrefixBytesMax = 128

// A rangeIndex finds the intervals that contain a key. Nearly all watches are of one key or one prefix, and a
// search of a tree of a million misses the cache at most levels. So those are in hash tables, and only the rest in a tree.
type rangeIndex struct {
	keys, prefixes map[string]*interval // by Start
	lengths        []prefixLength       // in order
	others         *interval
}

// A prefixLength says how many of the prefixes have so many bytes.
type prefixLength struct{ bytes, count int }

func newRangeIndex() rangeIndex {
	return rangeIndex{keys: map[string]*interval{}, prefixes: map[string]*interval{}}
}

func isOneKey(r entry.KeyRange) bool {
	n := len(r.Start)
	return len(r.End) == n+1 && r.End[n] == 0 && bytes.HasPrefix(r.End, r.Start)
}

func isHashedPrefix(r entry.KeyRange) bool {
	last := len(r.Start) - 1
	return last >= 0 && last < hashedPrefixBytesMax && len(r.End) == last+1 &&
		int(r.End[last]) == int(r.Start[last])+1 && bytes.HasPrefix(r.End, r.Start[:last])
}

// add returns the interval for r, which it makes if there is none.
func (x *rangeIndex) add(r entry.KeyRange) (in *interval) {
	switch {
	case isOneKey(r):
		if in = x.keys[string(r.Start)]; in == nil {
			in = newInterval(r)
			x.keys[string(r.Start)] = in
		}
	case isHashedPrefix(r):
		if in = x.prefixes[string(r.Start)]; in == nil {
			in = newInterval(r)
			x.prefixes[string(r.Start)] = in
			x.countLength(len(r.Start), 1)
		}
	default:
		if in = x.others.find(r); in == nil {
			in = newInterval(r)
			x.others = x.others.insert(in)
		}
	}
	return in
}

func (x *rangeIndex) remove(in *interval) {
	switch {
	case isOneKey(in.KeyRange):
		delete(x.keys, string(in.Start))
	case isHashedPrefix(in.KeyRange):
		delete(x.prefixes, string(in.Start))
		x.countLength(len(in.Start), -1)
	default:
		x.others = x.others.remove(in)
	}
}

func (x *rangeIndex) countLength(bytes, change int) {
	i, found := slices.BinarySearchFunc(x.lengths, bytes, func(l prefixLength, bytes int) int { return cmp.Compare(l.bytes, bytes) })
	if !found {
		x.lengths = slices.Insert(x.lengths, i, prefixLength{bytes: bytes})
	}
	if x.lengths[i].count += change; x.lengths[i].count == 0 {
		x.lengths = slices.Delete(x.lengths, i, i+1)
	}
}

// containing appends the intervals that contain key.
func (x *rangeIndex) containing(key []byte, found []*interval) []*interval {
	for _, l := range x.lengths {
		if l.bytes > len(key) {
			break
		}
		if in := x.prefixes[string(key[:l.bytes])]; in != nil {
			found = append(found, in)
		}
	}
	if in := x.keys[string(key)]; in != nil {
		found = append(found, in)
	}
	return x.others.containing(key, found)
}

// overlapping returns the intervals that contain any of some changes, which are given by their indexes, in the order of their keys.
func (x *rangeIndex) overlapping(changes []entry.KeyValue, byKey []int) (found []overlap) {
	const wholeKey = math.MaxInt
	// lookUp cuts the changes into runs whose keys begin with the same so many bytes, and looks for each run's interval.
	lookUp := func(table map[string]*interval, length int) {
		start := func(i int) []byte { key := changes[byKey[i]].Key; return key[:min(len(key), length)] }
		for first, end := 0, 0; first < len(byKey); first = end {
			for end++; end < len(byKey) && bytes.Equal(start(first), start(end)); end++ {
			}
			if in := table[string(start(first))]; in != nil && (length == wholeKey || len(in.Start) == length) {
				found = append(found, overlap{in, byKey[first:end]})
			}
		}
	}
	for _, l := range x.lengths {
		lookUp(x.prefixes, l.bytes)
	}
	lookUp(x.keys, wholeKey)
	return x.others.overlapping(changes, byKey, found)
}
