package sim

import (
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"strings"
	"time"
)

// dice are a stream of random numbers, and a run's only source of chance.
//
// Whatever draws as often as the product makes it has a stream of its own: each node's steps, disk and kinds of
// request to the bucket, each path between nodes, each client's request and each fault. So a change that sends one
// more message leaves the faults, the clients and the other paths as they were. The world's own dice are the script's.
type dice struct {
	*rand.Rand
	seed uint64
}

func newDice(seed uint64) dice { return dice{rand.New(rand.NewPCG(seed, 0x636169726e)), seed} }

// fork returns a stream that follows from d's seed and the name, however much has been drawn from d.
func (d dice) fork(name ...any) dice {
	h := fnv.New64a()
	_, _ = fmt.Fprintln(h, d.seed, name)
	return newDice(h.Sum64())
}

// next returns a stream for one of a series. It takes one draw from d, however much is drawn from it.
func (d dice) next() dice { return newDice(d.Uint64()) }

// using has do draw on d in place of the script's dice. It must not let time pass.
func (w *world) using(d dice, do func()) {
	script := w.dice
	w.dice = d
	do()
	w.dice = script
}

// later is after, for a fault or a client that goes on drawing then.
func (w *world) later(d time.Duration, do func()) {
	own := w.next()
	w.after(d, func() { w.using(own, do) })
}

// luck is a node's streams.
type luck struct {
	life, steps, disk, checkpoints, values, upkeep dice

	bucket   dice // only names the next
	requests map[requestKind]dice
	ambushes [moments]dice
}

// A requestKind is a verb, and the first part of the object's name.
type requestKind struct{ verb, folder string }

func newLuck(d dice) luck {
	l := luck{
		life: d.fork("life"), steps: d.fork("steps"), disk: d.fork("disk"), values: d.fork("values"), upkeep: d.fork("upkeep"),
		checkpoints: d.fork("checkpoints"), bucket: d.fork("bucket"), requests: map[requestKind]dice{},
	}
	for m := range l.ambushes {
		l.ambushes[m] = d.fork("ambush", m)
	}
	return l
}

// request returns the dice of the next request of a kind.
func (l *luck) request(verb, object string) dice {
	folder, _, _ := strings.Cut(object, "/")
	kind := requestKind{verb, folder}
	if _, ok := l.requests[kind]; !ok {
		l.requests[kind] = l.bucket.fork(kind)
	}
	return l.requests[kind].next()
}

func (d dice) chance(p float64) bool { return p > 0 && d.Float64() < p }

// about returns from half of mean to one and a half times it.
func (d dice) about(mean time.Duration) time.Duration {
	return mean/2 + time.Duration(d.Int64N(int64(mean)+1))
}

// between makes every order of magnitude from lo to hi as likely as any other.
func (d dice) between(lo, hi time.Duration) time.Duration {
	// Only steps that round alike on every machine, so that a seed means one thing.
	doublings := 0
	for lo<<(doublings+1) < hi {
		doublings++
	}
	from := lo << d.IntN(doublings+1)
	return from + time.Duration(d.Int64N(int64(min(from, hi-from))+1))
}

func pick[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }
