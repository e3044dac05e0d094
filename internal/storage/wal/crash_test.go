package wal_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/wal"
	"github.com/cairn-kv/cairn/internal/storage/wal/memfs"
)

const (
	dir          = "/data"
	segmentBytes = 32 << 10
)

// run makes n entries after the given position, of mixed size and compressibility.
func run(r *rand.Rand, after entry.Position, n int) []*entry.Entry {
	entries := make([]*entry.Entry, n)
	for i := range entries {
		value := make([]byte, [...]int{10, 100, 3000, 3000, 9000, 50_000}[r.IntN(6)])
		for i := range r.IntN(len(value)) {
			value[i] = byte(r.Uint32())
		}
		change := entry.KeyValue{Key: fmt.Append(nil, r.Uint64()), Value: entry.ValueOf(value), Version: 1}
		entries[i] = entry.Next(after, 1, entry.Stamp{}, entry.Body{Changes: []entry.KeyValue{change}})
		after = entries[i].Position
	}
	return entries
}

// A chain is a log's base followed by its entries' positions.
type chain []entry.Position

func (c chain) last() entry.Position { return c[len(c)-1] }

func (c chain) then(entries []*entry.Entry) chain {
	c = slices.Clone(c)
	for _, e := range entries {
		c = append(c, e.Position)
	}
	return c
}

// A trial drives one disk at random, and knows what that disk may hold.
type trial struct {
	*testing.T
	rand         *rand.Rand
	fs           *memfs.FS
	log          *wal.Log
	segmentBytes int64
	outcomes     []chain // just one, unless a call failed half way
	trimmed      entry.Index
	found        wal.Contents        // by the last Open
	incarnations []entry.Incarnation // whose Open succeeded
	unremembered []entry.Incarnation // the present one, if it found the disk full, until its first Replace
}

func newTrial(t *testing.T, seed uint64) *trial {
	tr := &trial{T: t, rand: rand.New(rand.NewPCG(seed, 0)), fs: memfs.New(), outcomes: []chain{{entry.Origin}}, segmentBytes: segmentBytes}
	tr.mustOpen()
	return tr
}

func (t *trial) options() wal.Options {
	return wal.Options{Node: "a", Incarnation: entry.Incarnation(t.rand.Uint64()), SegmentBytes: t.segmentBytes}
}

func (t *trial) mustOpen() {
	t.Helper()
	if err := t.open(); err != nil {
		t.Fatal(err)
	}
}

func (t *trial) open() error {
	t.Helper()
	o := t.options()
	log, c, err := wal.Open(t.fs, dir, o)
	if err != nil {
		return err
	}
	t.log = log
	t.unremembered = []entry.Incarnation{o.Incarnation}
	switch {
	case c.Full == nil:
		t.remember()
	case !errors.Is(c.Full, syscall.ENOSPC):
		t.Fatalf("taken for a full disk: %v", c.Full)
	case log.Append(run(rand.New(rand.NewPCG(0, 0)), chain{c.Base}.then(c.Entries).last(), 1)) == nil:
		t.Fatal("an append succeeded though the incarnation is not remembered")
	}
	t.check(c)
	t.found = c
	return nil
}

func (t *trial) remember() {
	t.incarnations, t.unremembered = append(t.incarnations, t.unremembered...), nil
}

func (t *trial) check(c wal.Contents) {
	t.Helper()
	if c.Damage != nil {
		t.Fatalf("taken for damage: %v", c.Damage)
	}
	for _, incarnation := range t.incarnations {
		if !slices.Contains(c.Incarnations, incarnation) {
			t.Fatalf("incarnation %d was forgotten", incarnation)
		}
	}
	got := chain{c.Base}.then(c.Entries)
	for _, want := range t.outcomes {
		if at := slices.Index(want, c.Base); at >= 0 && (at == 0 || c.Base.Index <= t.trimmed) && slices.Equal(want[at:], got) {
			t.outcomes, t.trimmed = []chain{got}, c.Base.Index
			return
		}
	}
	t.Fatalf("found %v; want one of %v, trimmed through %d at most", got, t.outcomes, t.trimmed)
}

func (t *trial) append(replaced int) error {
	old := t.outcomes[0]
	kept := old[:len(old)-min(replaced, int(old.last().Index-t.trimmed))]
	entries := run(t.rand, kept.last(), 1+t.rand.IntN(3))
	t.outcomes = append(t.outcomes, kept.then(entries))
	return t.settle(t.log.Append(entries))
}

func (t *trial) replace() error {
	base := entry.Position{Index: t.trimmed + entry.Index(t.rand.IntN(9)), Checksum: entry.Checksum(t.rand.Uint64())}
	entries := run(t.rand, base, t.rand.IntN(4))
	t.outcomes = append(t.outcomes, chain{base}.then(entries))
	err := t.settle(t.log.Replace(base, entries))
	if err == nil {
		t.trimmed = base.Index
		t.remember()
	}
	return err
}

func (t *trial) settle(err error) error {
	if err == nil {
		t.outcomes = t.outcomes[len(t.outcomes)-1:]
	}
	return err
}

// step makes one random call.
func (t *trial) step() error {
	switch n := t.rand.IntN(20); {
	case n < 9:
		return t.append(0)
	case n < 11:
		return t.append(1 + t.rand.IntN(6))
	case n < 14:
		t.trimmed += entry.Index(t.rand.IntN(int(t.outcomes[0].last().Index-t.trimmed) + 1))
		return t.log.Trim(t.trimmed)
	case n < 17:
		_ = t.log.Prepare() // the log must go on working whether this fails or not
		return nil
	case n < 18:
		return t.replace()
	case n < 19:
		t.fs.Kill()
		return t.open()
	}
	if err := t.log.Close(); err != nil {
		return err
	}
	return t.open()
}

// steps makes calls until one fails.
func (t *trial) steps(n int) (err error) {
	for i := 0; i < n && err == nil; i++ {
		err = t.step()
	}
	return err
}

// failFrom lets n operations pass, fails the next few, and reports whether it has.
func (t *trial) failFrom(n, few int, err error) (struck func() bool) {
	t.fs.Inject(func(op, _ string) error {
		if op == "ReadFile" && err == syscall.EIO { // that is damage, which has its own tests
			return nil
		}
		if n--; n < 0 && n >= -few {
			return err
		}
		return nil
	})
	return func() bool { return n < 0 }
}

var errPowerLost = errors.New("power lost")

func TestACrashAtAnyOperationLosesNothingSynced(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	for seed := range uint64(4) {
		for at, struck := 0, true; struck; at++ {
			tr := newTrial(t, seed)
			hasStruck := tr.failFrom(at, 1<<30, errPowerLost)
			_ = tr.steps(20)
			struck = hasStruck()
			tr.fs.Inject(nil)
			tr.fs.Crash(rand.New(rand.NewPCG(seed, uint64(at))))
			tr.mustOpen()
		}
	}
}

func TestCrashesUponKillsUponCrashesLoseNothingSynced(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	for seed := range uint64(40) {
		tr := newTrial(t, seed)
		for range 40 {
			tr.failFrom(tr.rand.IntN(40), 1<<30, errPowerLost)
			_ = tr.steps(20)
			tr.fs.Inject(nil)
			if tr.fs.Kill(); tr.rand.IntN(3) > 0 {
				tr.fs.Crash(tr.rand)
			}
			tr.mustOpen()
		}
	}
}

func TestReplaceIsTheWayBackFromAFullOrFailingDisk(t *testing.T) {
	for seed := range uint64(40) {
		tr := newTrial(t, seed)
		for range 20 {
			tr.failFrom(tr.rand.IntN(30), 1+tr.rand.IntN(3), []error{syscall.ENOSPC, syscall.EIO}[seed%2])
			_ = tr.steps(15)
			if len(tr.outcomes) > 1 { // an Append or a Replace failed
				if tr.log.Append(run(tr.rand, tr.outcomes[0].last(), 1)) == nil {
					t.Fatal("an append succeeded after a failed one")
				}
				for attempt := 0; tr.replace() != nil; attempt++ {
					if attempt > 3 {
						t.Fatal("Replace keeps failing on a healthy disk")
					}
				}
				if err := tr.append(0); err != nil {
					t.Fatal(err)
				}
			}
			tr.fs.Inject(nil)
			tr.fs.Crash(tr.rand)
			tr.mustOpen()
		}
	}
}

// Entries that compress this well fill no segment, so only their size in memory has the base stored.
func TestACrashWhileTheBaseIsStoredLosesNothingSynced(t *testing.T) {
	for _, prepared := range []bool{true, false} {
		for at, struck := 0, true; struck; at++ {
			tr := newTrial(t, 1)
			must(t, tr.log.Prepare())
			hasStruck := tr.failFrom(at, 1<<30, errPowerLost)
			for range 12 {
				old := tr.outcomes[0]
				entries := []*entry.Entry{entry.Next(old.last(), 1, entry.Stamp{}, entry.Body{Effects: make([]byte, segmentBytes)})}
				tr.outcomes = append(tr.outcomes, old.then(entries))
				if tr.settle(tr.log.Append(entries)) != nil {
					break
				}
				tr.trimmed = old.last().Index
				if must(t, tr.log.Trim(tr.trimmed)); prepared {
					_ = tr.log.Prepare()
				}
			}
			struck = hasStruck()
			tr.fs.Inject(nil)
			tr.fs.Crash(rand.New(rand.NewPCG(1, uint64(at))))
			if tr.mustOpen(); !struck && tr.found.Base == entry.Origin {
				t.Fatal("no base was stored")
			}
		}
	}
}

// A log that is taken for gone ends its node.
func TestAFullOrFailingDiskIsNotTakenForADeletedLog(t *testing.T) {
	for seed := range uint64(20) {
		tr := newTrial(t, seed)
		for range 20 {
			tr.failFrom(tr.rand.IntN(30), 1+tr.rand.IntN(3), []error{syscall.ENOSPC, syscall.EIO}[seed%2])
			for i := 0; i < 15 && tr.step() == nil; i++ {
				must(t, tr.log.Check())
			}
			tr.fs.Inject(nil)
			if must(t, tr.log.Check()); len(tr.outcomes) > 1 {
				must(t, errors.Join(tr.replace(), tr.log.Check()))
			}
			tr.fs.Crash(tr.rand)
			tr.mustOpen()
		}
	}
}
