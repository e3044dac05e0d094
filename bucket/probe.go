package bucket

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
)

// ErrUnsafe says that a store's conditional puts cannot be trusted to choose one
// leader.
var ErrUnsafe = errors.New("the store does not honour conditional puts atomically, and Cairn cannot run safely on it")

const (
	probePrefix = "probes/"
	// probeRacers is the number of puts in each race. More would catch a narrower
	// window, and make every start wait for a slower straggler.
	probeRacers      = 6
	probeAttemptsMax = 5
	probeRetryPause  = 50 * time.Millisecond // doubles each time
	// A store may take one write a second to a name, or turn away every put that has a rival. A write that
	// it has turned away is sent again every busyPause, for up to busyTimeout.
	busyPause   = 250 * time.Millisecond
	busyTimeout = 5 * time.Second
	// restTime is how long such a store is given before a race, and as much longer at each attempt.
	restTime = 1100 * time.Millisecond
)

// Probe checks that b exists, that of several puts racing on one condition
// exactly one succeeds, and that no put brings back an object that it was to replace. It returns ErrNoBucket or ErrUnsafe only on proof; any
// other error means that it could not tell. A store that is only rarely wrong
// can pass. If there are others, which are the same bucket by other endpoints, the puts are spread over all.
//
// It takes three round trips, or two to three seconds more where a name takes one write a second. Any number of probes may run at once. It
// deletes its objects, of a few bytes under probes/, unless it is interrupted.
func Probe(ctx context.Context, b Bucket, others ...Bucket) error {
	p := prober{endpoints: append([]Bucket{b}, others...)}
	verdict := persist(ctx, func() error { return p.probe(ctx) })
	p.deletes.Wait()
	if verdict == nil {
		verdict = p.undeleted
	}
	if verdict != nil {
		return fmt.Errorf("probe the bucket: %w", verdict)
	}
	return nil
}

// CheckRights returns an error if a probe could not delete what it puts. It changes nothing.
func CheckRights(ctx context.Context, b Bucket) error {
	return persist(ctx, func() error { return b.Delete(ctx, probePrefix+rand.Text()) })
}

// Same reports whether an object that is put in b shows in other. It deletes that object again, and only reads other.
func Same(ctx context.Context, b, other Bucket) (same bool, err error) {
	name := probePrefix + rand.Text()
	defer func() { _ = b.Delete(ctx, name) }() // one that stays does no harm
	err = persist(ctx, func() error {
		if _, err := b.Put(ctx, name, []byte(name), Condition{}); err != nil {
			return err
		}
		_, _, err := other.Get(ctx, name)
		if same = err == nil; errors.Is(err, ErrNotFound) {
			return nil
		}
		return err
	})
	return same, err
}

type prober struct {
	endpoints []Bucket
	serial    atomic.Int64
	rest      time.Duration
	deletes   sync.WaitGroup
	mu        sync.Mutex // guards undeleted
	undeleted error
}

// discard sets out to delete an object.
func (p *prober) discard(ctx context.Context, name string) {
	p.deletes.Go(func() {
		err := persist(ctx, func() error { return Patiently(ctx, func() error { return p.endpoints[0].Delete(ctx, name) }) })
		p.mu.Lock()
		defer p.mu.Unlock()
		p.undeleted = cmp.Or(p.undeleted, err)
	})
}

// put takes the endpoints in turn. Contents differ, so that ETags do.
func (p *prober) put(ctx context.Context, name string, cond Condition) (etag, body string, err error) {
	n := p.serial.Add(1)
	body = fmt.Sprintln(n)
	etag, err = p.endpoints[int(n)%len(p.endpoints)].Put(ctx, name, []byte(body), cond)
	return etag, body, err
}

// Patiently calls try again, for a few seconds, while the store is too busy for it.
func Patiently(ctx context.Context, try func() error) error {
	for began := time.Now(); ; {
		if err := try(); !busy(err) || time.Since(began) > busyTimeout || wait.Sleep(ctx, busyPause) != nil {
			return err
		}
	}
}

func busy(err error) bool { return errors.Is(err, ErrThrottled) || errors.Is(err, ErrConflict) }

// persist calls try until it gives a definite answer, or too often.
func persist(ctx context.Context, try func() error) error {
	for attempt := range probeAttemptsMax - 1 {
		err := try()
		if err == nil || errors.Is(err, ErrUnsafe) || errors.Is(err, ErrNoBucket) || errors.Is(err, ErrDenied) {
			return err
		}
		if wait.Sleep(ctx, probeRetryPause<<attempt) != nil {
			return err
		}
	}
	return try()
}

// probe races to create an object, and then to replace it. The second race need
// not wait for the first one's losers: they must lose whenever they arrive.
func (p *prober) probe(ctx context.Context) error {
	// A fresh name, because a put of the last attempt may be still on its way.
	name := probePrefix + rand.Text()
	create := race{prober: p, name: name, header: "If-None-Match", cond: Condition{Absent: true}}
	var replace *race
	var missing error
	var third sync.WaitGroup
	var second atomic.Bool
	won := func(etag string) {
		if !second.Swap(true) {
			third.Go(func() { missing = p.replaceMissing(ctx, name+"-missing", etag) })
			replace = p.raceToReplace(ctx, name, etag)
		}
	}
	create.run(ctx, won)
	verdicts := []error{create.settle(ctx, won)}
	if replace != nil {
		verdicts = append(verdicts, replace.settle(ctx, nil))
		if replace.name != name {
			p.discard(ctx, replace.name)
		}
	}
	p.discard(ctx, name)
	third.Wait()
	verdicts = append(verdicts, missing)
	if i := slices.IndexFunc(verdicts, func(err error) bool { return errors.Is(err, ErrUnsafe) }); i >= 0 {
		return verdicts[i]
	}
	return cmp.Or(verdicts...)
}

// raceToReplace races over an object that has just been made. If throttling keeps those puts from meeting, it makes
// another object, whose name no backend has reason to pace, and races for that once it has rested.
func (p *prober) raceToReplace(ctx context.Context, name, etag string) *race {
	r := &race{prober: p, name: name, header: "If-Match", cond: Condition{ETag: etag}}
	if r.run(ctx, nil); r.throttled == 0 || r.winners+r.losers > 1 {
		return r
	}
	r = &race{prober: p, name: name + "-rested", header: r.header}
	p.rest += restTime
	if r.cond.ETag, _, r.unknown = p.put(ctx, r.name, Condition{}); r.unknown == nil {
		_ = wait.Sleep(ctx, p.rest) // or else the puts say why not
		r.run(ctx, nil)
	}
	return r
}

// replaceMissing returns nil if the store refuses. If it did not, a deposed leader could put back a head that was lost, over its successor's history.
func (p *prober) replaceMissing(ctx context.Context, name, etag string) error {
	return persist(ctx, func() error {
		_, _, err := p.put(ctx, name, Condition{ETag: etag})
		if errors.Is(err, ErrConditionFailed) {
			return nil
		}
		p.discard(ctx, name)
		name += "-" // that put may have landed
		return cmp.Or(err, fmt.Errorf("a put with If-Match made an object that did not exist, as old releases of MinIO do: %w", ErrUnsafe))
	})
}

// A race is rival puts under a condition that holds at first. One that fails in any
// other way than by its condition may have won or lost, and proves nothing.
type race struct {
	*prober
	name, header string
	cond         Condition

	mu                    sync.Mutex // guards what follows, while puts are under way
	sent, winners, losers int
	throttled             int
	bodies                []string
	unknown               error
}

// send makes one put, and calls won if that succeeds.
func (r *race) send(ctx context.Context, won func(etag string)) error {
	etag, body, err := r.put(ctx, r.name, r.cond)
	if err == nil && won != nil {
		won(etag)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.bodies = append(r.bodies, body)
	if errors.Is(err, ErrThrottled) {
		r.throttled++
	}
	switch r.sent++; {
	case err == nil:
		r.winners++
	case errors.Is(err, ErrConditionFailed):
		r.losers++
	case r.unknown == nil || busy(err):
		r.unknown = err
	}
	return err
}

func (r *race) run(ctx context.Context, won func(etag string)) {
	var racers sync.WaitGroup
	for range probeRacers {
		racers.Go(func() { _ = r.send(ctx, won) })
	}
	racers.Wait()
}

// settle returns nil only if it has seen one put win and another lose. If the store was too busy to show that, it sends more, one at a time.
// Those would pass any store that tests conditions at all, so they cannot make up for a race that was throttled whole.
func (r *race) settle(ctx context.Context, won func(etag string)) error {
	if r.throttled == r.sent {
		return r.unknown
	}
	for busy(r.unknown) && r.winners <= 1 && r.losers == 0 {
		if err := Patiently(ctx, func() error { return r.send(ctx, won) }); err != nil {
			break
		}
	}
	switch {
	case r.winners > 1:
		return fmt.Errorf("%d of %d rival puts with %s succeeded: %w", r.winners, r.sent, r.header, ErrUnsafe)
	case r.losers == r.sent:
		return r.explainNoWinner(ctx)
	case r.winners == 1 && r.losers > 0:
		return nil
	}
	return r.unknown
}

// explainNoWinner looks whether a put has landed all the same. A balancer that loses an answer may send the put again, and that copy is refused.
func (r *race) explainNoWinner(ctx context.Context) error {
	data, _, err := r.endpoints[0].Get(ctx, r.name)
	switch {
	case err == nil && slices.Contains(r.bodies, string(data)):
		return fmt.Errorf("a put with %s was refused, and has landed: something in front of the store may repeat requests", r.header)
	case err != nil && !errors.Is(err, ErrNotFound):
		return err
	}
	return fmt.Errorf("every put with %s was refused, though the condition held: %w", r.header, ErrUnsafe)
}
