package entry

import "bytes"

// A KeyRange is the keys from Start up to but not including End. A nil End
// means no upper bound.
type KeyRange struct{ Start, End []byte }

// RangeOf translates etcd's (key, range_end): an empty range_end means the one
// key, and "\x00" means every key from it on.
func RangeOf(key, rangeEnd []byte) KeyRange {
	switch {
	case len(rangeEnd) == 0:
		return KeyRange{key, append(key[:len(key):len(key)], 0)}
	case len(rangeEnd) == 1 && rangeEnd[0] == 0:
		return KeyRange{Start: key}
	}
	return KeyRange{key, rangeEnd}
}

// PrefixRange returns the keys that begin with prefix.
func PrefixRange(prefix []byte) KeyRange {
	for n := len(prefix) - 1; n >= 0; n-- {
		if prefix[n] < 0xff {
			return KeyRange{Start: prefix, End: append(bytes.Clone(prefix[:n]), prefix[n]+1)}
		}
	}
	return KeyRange{Start: prefix}
}

// Contains reports whether key is in r.
func (r KeyRange) Contains(key []byte) bool {
	return bytes.Compare(key, r.Start) >= 0 && (r.End == nil || bytes.Compare(key, r.End) < 0)
}
