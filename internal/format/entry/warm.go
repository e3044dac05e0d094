package entry

import "runtime"

// Whoever goes through many entries finds few of them in the processor's cache, and waits for each in turn: for the
// entry, for its change, for its bytes. These functions read a few dozen a level at a time, so that those waits overlap.
// They change no answer.

// lineBytes is what a processor fetches at a time.
const lineBytes = 64

// Warm reads the entries and their encodings.
func Warm(entries []*Entry) {
	var sum byte
	for _, e := range entries {
		sum += e.touch()
	}
	for _, e := range entries {
		sum += WarmBytes(e.encoded) + e.touchChange()
	}
	runtime.KeepAlive(sum)
}

// WarmRecords reads the records' entries, their first changes and what those replaced, but not their encodings.
func WarmRecords(records []Record) {
	var sum byte
	for i := range records {
		sum += records[i].touch()
	}
	for i := range records {
		if r := &records[i]; len(r.Previous) > 0 {
			if sum += r.touchChange(); r.Previous[0] != nil {
				sum += byte(len(r.Previous[0].Key)) + byte(r.Previous[0].Lease)
			}
		}
	}
	runtime.KeepAlive(sum)
}

// WarmVersions reads versions, of which any may be nil, and their keys.
func WarmVersions(versions []*KeyValue) {
	var sum int64
	for _, kv := range versions {
		if kv != nil {
			sum += int64(len(kv.Key)) + kv.Lease
		}
	}
	for _, kv := range versions {
		if kv != nil && len(kv.Key) > 0 {
			sum += int64(kv.Key[len(kv.Key)-1])
		}
	}
	runtime.KeepAlive(sum)
}

// WarmKeysAt is for a loop over records to call at each. Now and then it reads the first keys of the next few.
func WarmKeysAt(records []Record, i int) {
	const together = 32
	if i%together != 0 || i+1 == len(records) {
		return
	}
	var sum byte
	records = records[i:min(i+together, len(records))]
	for _, r := range records {
		sum += r.touch()
	}
	for _, r := range records {
		sum += r.touchChange()
	}
	for _, r := range records {
		if len(r.Changes) > 0 {
			sum += WarmBytes(r.Changes[0].Key)
		}
	}
	runtime.KeepAlive(sum)
}

// warmChangesAt is WarmKeysAt for the changes of one entry. A deletion's keys lie wherever the state has them.
func warmChangesAt(changes []KeyValue, i int) {
	const together = 64
	if i%together != 0 || len(changes)-i < together {
		return
	}
	var sum byte
	for j := range changes[i : i+together] {
		if key := changes[i+j].Key; len(key) > 0 {
			sum += key[0] + key[len(key)-1]
		}
	}
	runtime.KeepAlive(sum)
}

func (e *Entry) touch() byte { return byte(int(e.Revision) + len(e.Changes) + len(e.encoded)) }

func (e *Entry) touchChange() byte {
	if len(e.Changes) == 0 {
		return 0
	}
	return byte(len(e.Changes[0].Key)) + byte(e.Changes[0].Lease)
}

// WarmBytes reads the first cache lines of b. The processor finds the rest of a long one by itself. The caller must keep the result alive.
func WarmBytes(b []byte) (sum byte) {
	const bytesMax = 1 << 10
	if b = b[:min(len(b), bytesMax)]; len(b) > 0 {
		sum = b[len(b)-1] // b need not start where a line does
	}
	for at := 0; at < len(b); at += lineBytes {
		sum += b[at]
	}
	return sum
}
