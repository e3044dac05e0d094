package load

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/test/faults/record"
)

const (
	leasedKeys = "/leased/"
	hotKeys    = 3  // which everyone fights over
	groups     = 16 // of task keys, each with a prefix to watch
	quietKeys  = 12 // of which one changes about every second
	registers  = 2
	pageKeys   = 20
	leaseTTL   = 3 * time.Second
	// backlogSeconds of requests may be unanswered at one endpoint. More are not sent.
	backlogSeconds = 3
	valueBytesMax  = 256 << 10
)

var everything = prefix("/")

func prefix(p string) record.Range { return record.Range{Key: p, End: clientv3.GetPrefixRangeEnd(p)} }
func group(g int) record.Range     { return prefix(fmt.Sprintf("/task/%02d/", g)) }
func hotKey(i int) string          { return fmt.Sprint("/hot/", i) }
func quietKey(i int) string        { return fmt.Sprintf("/quiet/%02d", i) }
func taskKey(i int) string         { return fmt.Sprintf("%s%06d", group(i%groups).Key, i) }

// uneven draws a task's number, low ones far more often.
func (l *Load) uneven() int { return int(float64(l.size.Keys) * math.Pow(rand.Float64(), 3)) }

func (l *Load) startSenders(e *endpoint) {
	l.senders.Go(func() { l.pace(l.size.Writes, func() { l.send(e, l.write()) }) })
	l.senders.Go(func() { l.pace(l.size.Reads, func() { l.send(e, l.read()) }) })
	if l.size.WritesWithIDs > 0 {
		l.senders.Go(func() { l.pace(l.size.WritesWithIDs, func() { l.sendImpatiently(e, l.singleWrite()) }) })
	}
	if l.size.ValueSwaps > 0 {
		l.senders.Go(func() { l.pace(l.size.ValueSwaps, func() { l.swapValue(e) }) })
	}
	l.senders.Go(func() { l.useLeases(e) })
	for i := range registers {
		l.senders.Go(func() { l.useRegister(e, fmt.Sprint(record.Registers, i)) })
	}
}

// pace sends one endpoint's share of a rate, at random times.
func (l *Load) pace(perSecond int, send func()) {
	share := float64(perSecond) / float64(len(l.endpoints))
	unanswered := make(chan struct{}, int(share*backlogSeconds)+1)
	for due := time.Now(); sleep(l.finishing, time.Until(due)); {
		due = due.Add(time.Duration(rand.ExpFloat64() / share * float64(time.Second)))
		select {
		case unanswered <- struct{}{}:
			l.senders.Go(func() {
				send()
				<-unanswered
			})
		default:
		}
	}
}

// Burst sends an endpoint some reads and writes now, however many it has yet to
// answer. It does not wait for them.
func (l *Load) Burst(address string) {
	const each = 20
	for range each {
		l.senders.Go(func() { l.send(l.endpoint(address), l.read()) })
		l.senders.Go(func() { l.send(l.endpoint(address), l.write()) })
	}
}

// BurstUntil is Burst for writes alone, whose callers give up at a deadline.
func (l *Load) BurstUntil(address string, deadline time.Time) {
	for range 20 {
		l.senders.Go(func() {
			ctx, cancel := context.WithDeadline(l.ctx, deadline)
			defer cancel()
			l.sendWithin(ctx, l.endpoint(address), l.write())
		})
	}
}

func (l *Load) write() *request {
	switch draw, task := rand.N(100), l.uneven(); {
	case draw < 10:
		return l.compareAndSet(hotKey(rand.N(hotKeys)))
	case draw < 60:
		return l.compareAndSet(taskKey(task))
	case draw < 78:
		return l.put(taskKey(task), 0)
	case draw < 93:
		// Two keys change together if neither has changed, and a third goes.
		r := l.compareAndSet(taskKey(task), taskKey(task+1))
		r.Then = append(r.Then, record.Step{Kind: record.Delete, Range: record.Range{Key: taskKey(task + 2)}})
		return r
	case draw < 99:
		return single(record.Step{Kind: record.Delete, Range: record.Range{Key: taskKey(task)}})
	default:
		return single(record.Step{Kind: record.Delete, Range: record.Range{Key: taskKey(task), End: taskKey(task + 3*groups)}})
	}
}

// singleWrite draws a write that would show if it applied twice, or one whose
// compare could hold later if it does not now.
func (l *Load) singleWrite() *request {
	if rand.N(2) == 0 {
		return l.put(taskKey(l.uneven()), 0)
	}
	return l.compareAndSet(taskKey(l.uneven()))
}

func (l *Load) read() *request {
	var r *request
	switch rand.N(3) {
	case 0:
		r = get(record.Range{Key: hotKey(rand.N(hotKeys))}, 0)
	case 1:
		r = get(record.Range{Key: taskKey(l.uneven())}, 0)
	case 2:
		r = get(group(rand.N(groups)), 0)
		r.Then[0].Limit = pageKeys
	}
	switch draw := rand.N(100); {
	case draw < 20:
		r.At = l.pastRevision()
	case draw < 25:
		r.At = l.Revision() + rand.Int64N(3) // the present, or just beyond it
	case draw < 35:
		r.Stale = true
	}
	return r
}

func single(step record.Step) *request {
	return &request{Op: record.Op{Kind: step.Kind, Then: []record.Step{step}}}
}

func get(keys record.Range, at int64) *request {
	r := single(record.Step{Kind: record.Get, Range: keys})
	r.At = at
	return r
}

func (l *Load) put(key string, lease int64) *request {
	r := &request{Op: record.Op{Kind: record.Put, Lease: lease}}
	l.addPut(r, key)
	return r
}

// compareAndSet puts keys if they are as last seen, and otherwise reads them.
func (l *Load) compareAndSet(keys ...string) *request {
	r := &request{Op: record.Op{Kind: record.Txn}}
	for _, key := range keys {
		seen, _ := l.lastMods.Load(key)
		mod, _ := seen.(int64)
		r.If = append(r.If, record.Compare{Key: key, Mod: mod})
		l.addPut(r, key)
		r.Else = append(r.Else, record.Step{Kind: record.Get, Range: record.Range{Key: key}})
	}
	return r
}

// swapValue reads a key, and puts it if it still has that value. Now and then it
// compares with one that differs in a single byte.
func (l *Load) swapValue(e *endpoint) {
	key := taskKey(l.uneven())
	read := get(record.Range{Key: key}, 0)
	if l.send(e, read); len(read.found) == 0 {
		return
	}
	if rand.N(3) == 0 {
		read.found[rand.N(len(read.found))] ^= 0x80
	}
	r, digest := l.compareAndSet(key), record.DigestOf(read.found)
	r.If[0], r.values[digest] = record.Compare{Key: key, Value: digest}, string(read.found)
	l.mu.Lock()
	l.record.ValueBytes[digest] = len(read.found)
	l.mu.Unlock()
	l.send(e, r)
}

func (l *Load) touchEveryRange() *request {
	r := &request{Op: record.Op{Kind: record.Txn}}
	l.addPut(r, hotKey(0))
	for g := range groups {
		l.addPut(r, taskKey(g))
	}
	if l.bare != nil {
		l.addPut(r, stillKey)
		l.addPut(r, markerKey)
	}
	return r
}

func (l *Load) addPut(r *request, key string) {
	l.addPutOf(r, key, min(valueBytesMax, int(rand.ExpFloat64()*rand.ExpFloat64()*float64(l.size.ValueBytes))))
}

// addPutOf adds a put of a value that was never used, and compresses about fourfold.
func (l *Load) addPutOf(r *request, key string, size int) {
	value := fmt.Appendf(make([]byte, 0, size+32), "%d:", l.serial.Add(1))
	for len(value) < size/4 {
		value = binary.LittleEndian.AppendUint64(value, rand.Uint64())
	}
	value = value[:max(len(value), size)]
	digest := record.DigestOf(value)
	if r.values == nil {
		r.values = map[record.Digest]string{}
	}
	r.values[digest] = string(value)
	l.mu.Lock()
	l.record.ValueBytes[digest] = len(value)
	l.mu.Unlock()
	r.Then = append(r.Then, record.Step{Kind: record.Put, Range: record.Range{Key: key}, Value: digest, Lease: r.Lease})
}

// stirQuietKeys now and then puts or deletes one of them.
func (l *Load) stirQuietKeys() {
	for sleep(l.finishing, rand.N(2*time.Second)) {
		key := quietKey(rand.N(quietKeys))
		r := l.put(key, 0)
		if rand.N(3) == 0 {
			r = single(record.Step{Kind: record.Delete, Range: record.Range{Key: key}})
		}
		l.senders.Go(func() { l.send(l.anyEndpoint(), r) })
	}
}

// useRegister reads and writes one key, a request at a time.
func (l *Load) useRegister(e *endpoint, key string) {
	for sleep(l.finishing, rand.N(4*time.Second/time.Duration(l.size.Reads))) {
		switch rand.N(4) {
		case 0:
			l.send(e, l.put(key, 0))
		case 1:
			l.send(e, l.compareAndSet(key))
		default:
			l.send(e, get(record.Range{Key: key}, 0))
		}
	}
}

// useLeases attaches keys to one lease after another, renews each for a while,
// and then revokes it or leaves it to expire.
func (l *Load) useLeases(e *endpoint) {
	for sleep(l.finishing, retryInterval) {
		id := l.serial.Add(1)
		call := func(kind record.Kind, ttl time.Duration) bool {
			return l.send(e, &request{Op: record.Op{Kind: kind, Lease: id, TTL: ttl}}).Outcome == record.Confirmed
		}
		if !call(record.Grant, leaseTTL) {
			continue
		}
		for i := range 2 {
			l.send(e, l.put(fmt.Sprintf("%s%d/%d", leasedKeys, id, i), id))
		}
		for renewals := rand.N(5); renewals > 0 && sleep(l.finishing, leaseTTL/3); renewals-- {
			call(record.Renew, leaseTTL)
		}
		if rand.N(3) == 0 {
			call(record.Revoke, 0)
		}
	}
}

// compact notes the revision every second, and now and then compacts an old one.
func (l *Load) compact() {
	behind := int(l.size.CompactBehind / time.Second)
	for second := 0; sleep(l.finishing, time.Second); second++ {
		l.mu.Lock()
		l.revisions = append(l.revisions, l.Revision())
		old := l.revisions[max(0, second-behind)]
		l.mu.Unlock()
		if behind > 0 && second >= behind && second%3 == 0 {
			l.senders.Go(func() { l.send(l.anyEndpoint(), &request{Op: record.Op{Kind: record.Compact, At: old}}) })
		}
	}
}

func (l *Load) anyEndpoint() *endpoint { return l.endpoints[rand.N(len(l.endpoints))] }

// pastRevision draws a revision that is usually not compacted. Often it is one
// at which a compaction falls, where etcd has had bugs.
func (l *Load) pastRevision() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	recent := l.revisions
	if span := 2 * int(l.size.CompactBehind/time.Second); 0 < span && span < len(recent) {
		recent = recent[len(recent)-span:]
	}
	switch {
	case len(recent) == 0:
		return 1
	case rand.N(3) == 0:
		return recent[rand.N(len(recent))]
	}
	return recent[0] + rand.Int64N(l.Revision()-recent[0]+1)
}
