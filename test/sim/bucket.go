package sim

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// requestTimeout is when a process gives up on a request that moves no bytes, as in package s3.
const requestTimeout = 15 * second

var errUnavailable = errors.New("the bucket did not answer")

// storage is the bucket itself.
type storage struct {
	objects   *memory.Bucket
	head      head.Version // as stored
	headBytes int
	headLost  bool          // a story has deleted it, or put an older one back
	forked    bool          // a story has led to two branches of the head, which only a recovery mends
	strayAt   time.Duration // when the last put that is late or hung will be over

	bucketSkew time.Duration // of the clock that dates its objects

	writtenAt map[string]time.Duration // unless it is nil, each name takes one write a second

	slowChunks []*slowChunk // that are being put
	collisions int

	reads, refusedReads int           // that nodes have asked for, listings included
	recordReads         int           // of one node's record by another
	readsPerSecond      int           // beyond which they are refused, or 0 for no limit
	readsPaidAt         time.Duration // when the limit will have made up for those so far
}

func (w *world) openStorage() {
	w.objects = memory.New(func() time.Time { return w.wall().Add(w.bucketSkew) })
}

// throttlesRead counts a read. As in the emulator, a second's worth may come at once.
func (w *world) throttlesRead() bool {
	w.reads++
	if w.readsPerSecond == 0 {
		return false
	}
	paidAt := max(w.readsPaidAt, w.now) + second/time.Duration(w.readsPerSecond)
	if paidAt > w.now+second {
		w.refusedReads++
		return true
	}
	w.readsPaidAt = paidAt
	return false
}

// auditor reads the bucket in no time, and with nothing cached.
func (w *world) auditor() *archive.Archive {
	return archive.New(w.objects, archive.Options{Parallelism: 1, Now: w.wall})
}

// weather is what happens to one node's requests.
type weather struct {
	outages      int // the faults that stop them all
	refusesPuts  bool
	refusesReads bool
	refusesLists bool
	ignoresLists bool
	slowWrites   time.Duration
	slowReplies  time.Duration
	flaky        float64 // the chance that one fails, lands late or loses its reply
	// sparesRecord exempts the puts of the node's record from all of this.
	sparesRecord bool
	losesRecord  bool          // they alone fail
	slowRecord   time.Duration // they alone take this much longer
	// collidingChunks is how much longer a put of a chunk takes. Those of one name that overlap in that time all fail.
	collidingChunks time.Duration
	cannotGet       string        // the name of one object
	ignoresChunks   bool          // their reads are never answered
	beginsChunks    bool          // but for their first bytes
	lateChunks      time.Duration // their reads wait this long for the first byte
}

func (n *node) cutFromBucket() (heal func()) {
	n.say("CUT from the bucket")
	n.weather.outages++
	return func() {
		n.say("HEALED to the bucket")
		n.weather.outages--
	}
}

// A delayedPut is a story's order for one put to hang, and to land late.
type delayedPut struct {
	prefix string // of the object's name
	by     time.Duration
}

// remote is the bucket as a process's tasks reach it.
type remote struct{ p *process }

// transfer returns once a body has passed through one direction of the node's
// link. As in package s3, a put's guard is asked again for each part.
func (r remote) transfer(ctx context.Context, link *bandwidth, bytes int, guarded bool) error {
	p := r.p
	for left := int64(bytes); left > 0 && link.bytesPerSecond > 0 && p.node.weather.outages == 0; {
		if guarded {
			if err := bucket.CheckGuard(ctx); err != nil {
				return err
			}
		}
		part, wait := link.takeTurn(p.w.now, left, p.w.running.parallel)
		if err := p.sleep(ctx, wait); err != nil {
			return err
		}
		left -= part
		if arrived := bucket.Progress(ctx); arrived != nil {
			arrived(int64(bytes) - left)
		}
	}
	return nil
}

func (r remote) download(ctx context.Context, bytes int) error {
	return r.transfer(ctx, &r.p.node.downlink, bytes, false)
}

// limitBucketLink sets the speed of each direction of the node's link.
func (n *node) limitBucketLink(bytesPerSecond int64) {
	n.uplink.bytesPerSecond, n.downlink.bytesPerSecond = bytesPerSecond, bytesPerSecond
}

// request has land happen at the bucket once or never, and not necessarily
// before it returns.
func request[T any](r remote, ctx context.Context, verb, object string, land func() (T, error)) (T, error) {
	var none, answer T
	p, w, weather := r.p, r.p.w, &r.p.node.weather
	d, writes := p.node.luck.request(verb, object), verb == "put" || verb == "delete"
	if err := ctx.Err(); err != nil {
		return none, err
	}
	latency := w.bucketLatency / time.Duration(w.running.parallel) / 2
	there, back := d.about(latency), d.about(latency+weather.slowReplies)
	if writes {
		if err := bucket.CheckGuard(ctx); err != nil {
			return none, err
		}
		there += d.about(weather.slowWrites)
	}
	took, lands, answers := there+back, true, true
	switch {
	case weather.outages > 0:
		took, lands, answers = d.between(10*ms, requestTimeout), false, false
	case writes && weather.refusesPuts, !writes && weather.refusesReads:
		lands, answers = false, false
	case !writes && w.throttlesRead():
		lands, answers = false, false
	case d.chance(weather.flaky):
		lands, answers = d.chance(0.7), false
		if d.chance(0.5) {
			took = d.between(10*ms, requestTimeout)
		}
		if d.chance(0.5) {
			there = d.between(100*ms, 8*second)
		}
	}
	var err error
	if lands {
		w.after(there, func() { answer, err = land() })
	}
	if writes && (!answers || there > 2*latency) {
		w.strayAt = max(w.strayAt, w.now+max(there, took))
	}
	if p.sleep(ctx, min(took, requestTimeout)) != nil || !answers || took > requestTimeout || weather.outages > 0 {
		return none, errors.Join(errUnavailable, ctx.Err())
	}
	return answer, err
}

func (r remote) Get(ctx context.Context, name string) ([]byte, string, error) {
	if name == r.p.node.weather.cannotGet {
		return nil, "", errUnavailable
	}
	if strings.HasPrefix(name, "nodes/") && path.Base(name) != r.p.node.name {
		r.p.w.recordReads++
	}
	var etag string
	data, err := request(r, ctx, "get", name, func() (data []byte, err error) {
		data, etag, err = r.p.w.objects.Get(context.Background(), name)
		return data, err
	})
	if t := r.p.w.running; t.fansOut {
		t.parallel = min(8*t.parallel, 256)
	}
	return data, etag, cmp.Or(err, r.download(ctx, len(data)))
}

func (r remote) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	switch weather := &r.p.node.weather; {
	case !strings.HasPrefix(name, objname.ChunksPrefix):
	case weather.ignoresChunks:
		if arrived := bucket.Progress(ctx); arrived != nil && weather.beginsChunks {
			arrived(length / 2)
		}
		return nil, errors.Join(errUnavailable, r.p.sleep(ctx, requestTimeout))
	case weather.lateChunks > 0:
		if err := r.p.sleep(ctx, weather.lateChunks/time.Duration(r.p.w.running.parallel)); err != nil {
			return nil, err
		}
	}
	data, err := request(r, ctx, "get", name, func() ([]byte, error) { return r.p.w.objects.GetRange(context.Background(), name, offset, length) })
	return data, cmp.Or(err, r.download(ctx, len(data)))
}

func (r remote) List(ctx context.Context, prefix string) ([]bucket.Object, error) {
	if r.p.node.weather.refusesLists {
		return nil, errors.Join(errUnavailable, r.p.sleep(ctx, r.p.w.bucketLatency))
	}
	if r.p.node.weather.ignoresLists {
		return nil, errors.Join(errUnavailable, r.p.sleep(ctx, requestTimeout))
	}
	return request(r, ctx, "list", prefix, func() ([]bucket.Object, error) { return r.p.w.objects.List(context.Background(), prefix) })
}

func (r remote) Put(ctx context.Context, name string, data []byte, cond bucket.Condition) (string, error) {
	data = bytes.Clone(data)
	if strings.HasPrefix(name, "chunks/") {
		u := &upload{ctx, int64(len(data))}
		r.p.uploads[u] = true
		defer delete(r.p.uploads, u)
	}
	if err := r.transfer(ctx, &r.p.node.uplink, len(data), true); err != nil {
		return "", err
	}
	if n := r.p.node; n.delayed.prefix != "" && strings.HasPrefix(name, n.delayed.prefix) && bucket.CheckGuard(ctx) == nil {
		if n.delayedBlindly {
			cond = bucket.Condition{}
		}
		r.p.w.after(n.delayed.by, func() { _, _ = r.p.landPut(name, data, cond) })
		n.delayed.prefix = ""
		return "", errors.Join(errUnavailable, r.p.sleep(ctx, requestTimeout))
	}
	if slow := r.p.node.weather.collidingChunks; slow > 0 && strings.HasPrefix(name, "chunks/") {
		if err := r.riskCollision(ctx, name, slow); err != nil {
			return "", err
		}
	}
	if r.p.node.weather.losesRecord && strings.HasPrefix(name, "nodes/") {
		return "", errUnavailable
	}
	if slow := r.p.node.weather.slowRecord; slow > 0 && strings.HasPrefix(name, "nodes/") {
		if err := r.p.sleep(ctx, slow); err != nil {
			return "", err
		}
	}
	if r.p.node.weather.sparesRecord && strings.HasPrefix(name, "nodes/") {
		if err := r.p.sleep(ctx, r.p.w.bucketLatency); err != nil {
			return "", err
		}
		return r.p.landPut(name, data, cond)
	}
	return request(r, ctx, "put", name, func() (string, error) {
		w := r.p.w
		if at, written := w.writtenAt[name]; written && w.now < at+second {
			return "", bucket.ErrThrottled
		}
		etag, err := r.p.landPut(name, data, cond)
		if err == nil && w.writtenAt != nil {
			w.writtenAt[name] = w.now
		}
		return etag, err
	})
}

type slowChunk struct {
	name string
	err  error
}

func (r remote) riskCollision(ctx context.Context, name string, d time.Duration) error {
	w, own := r.p.w, &slowChunk{name: name}
	for _, rival := range w.slowChunks {
		if rival.name == name {
			own.err, rival.err = bucket.ErrConflict, bucket.ErrConflict
			w.collisions++
		}
	}
	w.slowChunks = append(w.slowChunks, own)
	err := r.p.sleep(ctx, d)
	w.slowChunks = slices.DeleteFunc(w.slowChunks, func(c *slowChunk) bool { return c == own })
	return cmp.Or(err, own.err)
}

func (r remote) Delete(ctx context.Context, name string) error {
	_, err := request(r, ctx, "delete", name, func() (any, error) {
		w := r.p.w
		w.checkNoSnapshotNeeds(name)
		err := w.objects.Delete(context.Background(), name)
		if r.p.node.luck.upkeep.chance(0.02) {
			w.checkBucket()
		}
		return nil, err
	})
	return err
}

func (p *process) landPut(name string, data []byte, cond bucket.Condition) (string, error) {
	w, ctx := p.w, context.Background()
	_, before, _ := w.objects.Get(ctx, name)
	etag, err := w.objects.Put(ctx, name, data, cond)
	switch {
	case err != nil:
	case name == "head":
		h, err := head.Decode(data)
		if err != nil {
			w.fail("%v wrote a head that cannot be read: %v", p.self, err)
		}
		w.headBytes = len(data)
		p.headLanded(head.Version{Head: h, ETag: etag})
	case strings.HasPrefix(name, "nodes/"):
		p.node.record = p.self
	case before != "" && before != etag:
		w.fail("%v changed %s, which is immutable", p.self, name)
	}
	return etag, err
}
