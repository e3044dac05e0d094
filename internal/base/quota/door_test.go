package quota

import (
	"cmp"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/test/known"
)

// A stretch is some looks of a door, before each of which so many writes come, and up to so many are decided.
type stretch struct {
	looks, offered, capacity int
	// loop, if it is not 0, replaces offered by a client that keeps so many under way.
	loop       int
	stopped    bool
	commitTook time.Duration
	client     *Account // or nil for one that reads its responses
}

func (s stretch) play(d *Door) (decided, refused int) {
	client := cmp.Or(s.client, new(Account))
	for range s.looks {
		for range max(s.offered, s.loop-int(d.underWay.Load())) {
			if !d.Enter(client, 0) {
				refused++
			}
		}
		for range min(s.capacity, int(d.underWay.Load())) {
			d.Leave(true)
			decided++
		}
		d.look(s.stopped, s.commitTook)
	}
	return decided, refused
}

func TestADoorRefusesNothingThatOnlyHasToWaitItsTurn(t *testing.T) {
	for name, stretches := range map[string][]stretch{
		"a burst":        {{looks: 1, offered: 80_000, capacity: 3000}, {looks: 50, offered: 100, capacity: 3000}},
		"a heavy client": {{looks: 200, loop: 20_000, capacity: 500}},
		"a stall":        {{looks: 10, offered: 3000, capacity: 4000}, {looks: 8, offered: 3000}, {looks: 50, offered: 3000, capacity: 4000}},
		"a failover with a slow start": {
			{looks: 5, offered: 3000, stopped: true}, {looks: 10, offered: 3000, capacity: 1000}, {looks: 50, offered: 3000, capacity: 4000},
		},
	} {
		d := new(Door)
		for _, s := range stretches {
			if _, refused := s.play(d); refused > 0 {
				t.Errorf("%s had %d writes refused", name, refused)
			}
		}
	}
}

func TestADoorKeepsAnOverloadedClusterBusyAndItsQueueShortAndOpensAfterwards(t *testing.T) {
	const capacity = 1000
	overload := stretch{looks: 100, offered: 2 * capacity, capacity: capacity, commitTook: 20 * time.Millisecond}
	for name, after := range map[string]stretch{
		"a calm":                       {looks: calmLooks + 5, offered: capacity / 2, capacity: capacity},
		"a heavy client that persists": {looks: 2*trialLooks + calmLooks, loop: 4096, capacity: capacity},
	} {
		d := new(Door)
		if decided, _ := overload.play(d); decided < overload.looks*capacity*99/100 || d.underWay.Load() > 5*capacity {
			t.Errorf("in the overload %d writes were decided, and %d are left waiting", decided, d.underWay.Load())
		}
		if after.play(d); d.common.limit.Load() != 0 {
			t.Errorf("with %s the door stays narrow", name)
		}
	}
}

func TestADoorIsOpenWhileCommitsWaitForTheBucket(t *testing.T) {
	voterless := false
	d := &Door{Voterless: func() bool { return voterless }}
	if _, refused := (stretch{looks: 100, offered: 2000, capacity: 1000}).play(d); refused == 0 {
		t.Fatal("an overload has not narrowed the door")
	}
	voterless = true
	d.look(false, 0)
	for put := range 10 { // each takes four seconds, and commits what had come before it
		waiting := int(d.underWay.Load())
		if _, refused := (stretch{looks: 40, offered: 300, commitTook: 4 * time.Second}).play(d); refused > 0 {
			t.Fatalf("%d writes were refused during put %d", refused, put)
		}
		stretch{looks: 1, capacity: waiting, commitTook: 4 * time.Second}.play(d)
	}
}

func TestADoorNarrowsWhenItIsTheResponsesThatPileUp(t *testing.T) {
	d, client := new(Door), new(Account)
	for range 20 {
		client.unsentWrites.Add(500)
		stretch{looks: 1, offered: 1000, capacity: 1000, client: client}.play(d)
	}
	if own, others := d.IsFull(client, -client.UnsentWrites()), d.IsFull(new(Account), 0); !own || others {
		t.Errorf("it is full for their client: %t; for others: %t", own, others)
	}
	client.unsentWrites.Store(0)
	stretch{looks: calmLooks + 1, offered: 100, capacity: 1000, client: client}.play(d)
	for range d.own.Range {
		t.Error("the door still judges a client that has taken its responses")
	}
}

func TestAClientThatHasStoppedDoesNotMakeAnothersTurnAnOverload(t *testing.T) {
	const heavy = 3000
	d, client := new(Door), new(Account) // the two share an address
	client.unsentWrites.Store(6000)
	stretch{looks: 10, offered: 1, capacity: 1, client: client}.play(d)
	for look := range 30 {
		for range heavy - d.underWay.Load() {
			if !d.Enter(client, 0) {
				t.Fatalf("at look %d a write was refused behind %d", look, d.underWay.Load())
			}
		}
		stretch{looks: 1, capacity: 1000}.play(d)
	}
}

func TestAClientThatWritesAndNeverReadsGetsNoOtherRefused(t *testing.T) {
	const deafPerLook = 200
	for name, c := range map[string]struct{ heavy, capacity, narrowLooks int }{
		"from the start":              {3000, 1500, 0},
		"once an overload has passed": {4096, 1000, 2*trialLooks + calmLooks},
	} {
		var expiring [unsentTimeMax / lookInterval]int64
		d, deaf, deafRefused := new(Door), new(Account), false
		if c.narrowLooks > 0 {
			d.NoteRefusal()
		}
		for look := range 300 {
			due := &expiring[look%len(expiring)]
			deaf.unsentWrites.Add(-*due)
			*due = 0
			for range deafPerLook {
				if d.Enter(deaf, -deaf.UnsentWrites()) {
					d.Leave(true)
					deaf.unsentWrites.Add(1)
					*due++
				}
			}
			deafRefused = deafRefused || *due < deafPerLook
			if _, refused := (stretch{looks: 1, loop: c.heavy, capacity: c.capacity}).play(d); refused > 0 && look >= c.narrowLooks {
				t.Fatalf("%s, the other client was refused %d times at look %d", name, refused, look)
			}
		}
		if !deafRefused {
			t.Errorf("%s, the client that never reads was not held back", name)
		}
	}
}

func TestAnOverloadOfASlowClusterIsRefusedBeforeItsCallersGiveUp(t *testing.T) {
	known.Bug(t, "N34", "a write that is let in waits")
	const capacity, deadline = 100, 4 * time.Second
	d := new(Door)
	for range 100 {
		stretch{looks: 1, offered: 2 * capacity, capacity: capacity}.play(d)
		if wait := time.Duration(d.underWay.Load()) * lookInterval / capacity; wait > deadline {
			t.Fatalf("a write that is let in waits %v", wait)
		}
	}
}
