package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/limit"
)

func limiting(prefix string, m limit.Measure, amount, forMillis int64) Command {
	c := &limit.Change{Subject: limit.Subject{Name: prefix}, ForMillis: forMillis}
	c.Amounts[m] = amount
	command, err := DecodeCommand(Command{Kind: KindLimit, Limit: c}.Append(nil))
	if err != nil {
		panic(err)
	}
	return command
}

func ofSize(key string, bytes int) Command { return put(key, strings.Repeat("x", bytes-len(key))) }

func deleting(key string) Command { return DeleteRange(&pb.DeleteRangeRequest{Key: []byte(key)}) }

// outcome returns "ok", the bound that refused c, or else its refusal.
func (l *leader) outcome(q Quota, c Command) string {
	v, body := l.DecideWithin(q, new(Operands), Proposal{Command: c}, l.now)
	l.log(body)
	sent := codec.NewReader(v.Append(nil))
	if passed, m, found := l.limits.Set().Named(ReadResult(&sent).Limit); found && v.Refusal == NoSpace && body == nil {
		return fmt.Sprint(passed.Name, " ", m)
	} else if v.Refusal == Accepted {
		return "ok"
	}
	return v.Refusal.Error()
}

type limitStep struct {
	what    string
	command Command
	want    string
}

func (l *leader) follows(t *testing.T, q Quota, steps ...limitStep) {
	t.Helper()
	for _, step := range steps {
		if got := l.outcome(q, step.command); got != step.want {
			t.Fatalf("%s: %s, want %s", step.what, got, step.want)
		}
	}
}

func TestALimitRefusesOnlyWhatWouldAddToItsPrefixBeyondIt(t *testing.T) {
	newLeader().follows(t, Quota{}, []limitStep{
		{"a key from before", ofSize("a/1", 600), "ok"},
		{"the limit", limiting("a/", limit.Bytes, 1000, 0), "ok"},
		{"an inner one", limiting("a/b/", limit.Keys, 1, 0), "ok"},
		{"a byte too many", ofSize("a/2", 401), "a/ bytes"},
		{"a neighbour", together(ofSize("a", 5000), ofSize("a0", 5000)), "ok"},
		{"a transaction that is too much in part", together(ofSize("z", 10), ofSize("a/2", 401)), "a/ bytes"},
		{"an inner key", ofSize("a/b/1", 300), "ok"},
		{"a second", ofSize("a/b/2", 10), "a/b/ keys"},
		{"an inner key that is too large for the outer limit", ofSize("a/b/1", 401), "a/ bytes"},
		{"just enough", ofSize("a/b/1", 400), "ok"},
		{"a move", together(deleting("a/b/1"), ofSize("a/b/2", 400)), "ok"},
		{"a move that a neighbour pays for", together(deleting("a0"), ofSize("a/2", 10)), "a/ bytes"},
		{"a limit below the use", limiting("a/", limit.Bytes, 10, 0), "ok"},
		{"the same size", ofSize("a/1", 600), "ok"},
		{"a smaller value", ofSize("a/1", 500), "ok"},
		{"a larger one", ofSize("a/1", 501), "a/ bytes"},
		{"a deletion", deleting("a/1"), "ok"},
		{"removing a bound that is not there", limiting("a/", limit.Keys, limit.Remove, 0), KeyNotFound.Error()},
		{"removing the limit", limiting("a/", limit.Bytes, limit.Remove, 0), "ok"},
		{"anything", ofSize("a/1", 5000), "ok"},
		{"a prefix without an end", limiting("\xff\xff", limit.Keys, 1, 0), "ok"},
		{"two keys under it", together(put("\xff\xff", ""), put("\xff\xff\xff\x00", "")), "\xff\xff keys"},
	}...)
}

func TestATemporaryBoundEndsAcrossARestoreAndTheLastingOneComesBack(t *testing.T) {
	l := newLeader()
	l.follows(t, Quota{}, []limitStep{
		{"the lasting bound", limiting("a", limit.Bytes, 100, 0), "ok"},
		{"a temporary one", limiting("a", limit.Bytes, 20, 500), "ok"},
		{"another in its place", limiting("a", limit.Bytes, 10, 1000), "ok"},
		{"one that replaces none", limiting("b", limit.Writes, 10, 2000), "ok"},
	}...)
	passTo := func(wall int64) {
		l.load(allKeys(l.State))
		l.failOver()
		l.now.Wall, l.now.Skew.Known = wall, true
		l.pass(0)
	}
	passTo(999)
	l.follows(t, Quota{}, limitStep{"just before the end", ofSize("a", 11), "a bytes"})
	passTo(1000)
	l.follows(t, Quota{}, limitStep{"at the end", ofSize("a", 100), "ok"}, limitStep{"beyond the lasting bound", ofSize("a", 101), "a bytes"})
	if passTo(2000); len(l.limits.Set().All()) != 1 || l.limits.Set().NextDue() != 0 {
		t.Errorf("left are %+v", l.limits.Set().All())
	}
}

func TestAShortBoundDoesNotEraseALongerOne(t *testing.T) {
	newLeader().follows(t, Quota{}, []limitStep{
		{"a bound for an hour", limiting("a", limit.Bytes, 20, 3600_000), "ok"},
		{"one for two seconds", limiting("a", limit.Bytes, 100, 2000), LeaseExists.Error()},
		{"a key beyond the first", ofSize("a", 21), "a bytes"},
		{"a short one of another measure", limiting("a", limit.Keys, 5, 2000), "ok"},
		{"one that lasts as long", limiting("a", limit.Bytes, 30, 3600_000), "ok"},
		{"a lasting one", limiting("a", limit.Bytes, 40, 0), "ok"},
		{"a short one in its place", limiting("a", limit.Bytes, 100, 2000), "ok"},
	}...)
}

func TestABoundLastsItsTimeWhateverTheLeadersClocksShow(t *testing.T) {
	const hour, began = 3600_000, 1_800_000_000_000
	for _, setter := range []int64{-2 * hour, 0, 2 * hour} {
		for _, ender := range []int64{-2 * hour, 0, 2 * hour} {
			l := newLeader()
			lead := func(at, ahead int64, known bool) {
				l.failOver()
				if l.now.Wall = at + ahead; known {
					l.now.Skew = entry.Skew{Seconds: int32(-ahead / 1000), Known: true}
				}
				l.pass(0)
			}
			clocks := fmt.Sprintf("with clocks that are %d and %d hours ahead, ", setter/hour, ender/hour)
			lead(began, setter, true)
			l.follows(t, Quota{}, limitStep{"the bound", limiting("a", limit.Bytes, 10, hour), "ok"})
			lead(began+1, ender, false)
			lead(began+hour-1, ender, true)
			l.follows(t, Quota{}, limitStep{clocks + "just before the end", ofSize("a", 11), "a bytes"})
			lead(began+hour, ender, true)
			l.follows(t, Quota{}, limitStep{clocks + "at the end", ofSize("a", 11), "ok"})
		}
	}
}

func TestAFullStoreLetsAStockClientTakeALockUnderItsOwnName(t *testing.T) {
	l, q, full := newLeader(), Quota{Bytes: 1000}, NoSpace.Error()
	lock := func(key, value string, lease int64) Command {
		c := putLeased(key, value, lease)
		c.Txn.Compare = []*pb.Compare{{Key: []byte(key), Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{}}}
		return c
	}
	l.follows(t, q, []limitStep{
		{"most", ofSize("junk/1", 900), "ok"},
		{"the rest", ofSize("junk/2", 900), "ok"},
		{"a lease", grant(10, 60), "ok"},
		{"a lock", lock("/locks/job", "holder", 10), "ok"},
		{"a key that would stay", lock("/locks/other", "holder", 0), full},
		{"a large one", lock("/locks/other", strings.Repeat("x", placeBytesMax), 10), full},
		{"a larger value under the lock", putLeased("/locks/job", "another holder", 10), full},
	}...)
	// Neither more locks nor taking their leases off gets any further.
	for i := 0; l.outcome(q, lock(fmt.Sprint("/locks/", i), strings.Repeat("x", 4000), 10)) == "ok"; i++ {
		if l.outcome(q, put(fmt.Sprint("/locks/", i), strings.Repeat("x", 4000))); l.Bytes() > q.Bytes+placesBytesMin {
			t.Fatalf("locks have taken the store to %d bytes", l.Bytes())
		}
	}
	l.follows(t, q, limitStep{"a place, which has room of its own", putLeased("election/a", strings.Repeat("x", 4000), 10), "ok"})
}

func TestOnlySoManySubjectsMayHaveLimits(t *testing.T) {
	l := newLeader()
	var all []limit.Limit
	for i := range limit.SubjectsMax {
		all = append(all, limit.Limit{Subject: limit.Subject{Name: fmt.Sprint(i)}, Bounds: [limit.Measures]limit.Bound{{Amount: 1}}})
	}
	l.log(&entry.Body{Effects: (&effects{limits: all}).append(nil)})
	l.follows(t, Quota{}, limitStep{"one more", limiting("a", limit.Keys, 1, 0), TooLarge.Error()}, limitStep{"a change", limiting("7", limit.Keys, 1, 0), "ok"})
}

func TestAFullStoreKeepsAReserveThatHasItsBounds(t *testing.T) {
	l, q, full := newLeader(), Quota{Bytes: 1000, MemoryBytes: 8 << 20}, NoSpace.Error()
	l.follows(t, q, []limitStep{
		{"most", ofSize("junk/1", 900), "ok"},
		{"the rest", ofSize("junk/2", 900), "ok"},
		{"a lease", grant(10, 60), "ok"},
		{"a place in an election", putLeased("election/a", "me", 10), "ok"},
		{"another key on the lease", putLeased("election/b", "me", 10), full},
		{"a large place", putLeased("junk/a", strings.Repeat("x", placeBytesMax), 10), full},
		{"a place with a stowaway", together(putLeased("lock/a", "", 10), put("junk/3", "")), full},
		{"a key before its reserve", ofSize("r/1", 60), full},
		{"the reserve", limiting("r/", limit.Reserve, 100, 0), "ok"},
		{"the key", ofSize("r/1", 60), "ok"},
		{"one beyond the reserve", ofSize("r/2", 41), full},
		{"one with a stowaway", together(ofSize("r/2", 10), put("junk/3", "")), full},
		{"the rest of the reserve", ofSize("r/2", 40), "ok"},
	}...)
	l.follows(t, Quota{DiskFull: true}, limitStep{"a lease on a full disk", grant(11, 60), full}, limitStep{"a reserved key", ofSize("r/2", 40), full})

	before := l.Bytes()
	for i := 0; l.outcome(q, putLeased(fmt.Sprint(i, "/a"), strings.Repeat("x", 4000), 10)) == "ok"; i++ {
		if l.load(allKeys(l.State)); l.Bytes()-before > placesBytesMin {
			t.Fatalf("places have taken %d bytes", l.Bytes()-before)
		}
	}
	q.MemoryBytes = l.MemoryBytes()
	for id := int64(100); l.outcome(q, grant(id, 60)) == "ok" && id < 10_000; id++ {
	}
	if used := share(l.MemoryBytes(), q.MemoryBytes); used < 1.1 || used > 1.125 {
		t.Errorf("leases have taken the memory to %.3f of its bound", used)
	}
}

// Large prefixes are counted in steps, between which keys change. Every way to a state must find the same sums.
func TestWhatAPrefixUsesIsTheSumOfItsKeysHoweverAStateIsReached(t *testing.T) {
	const keys = 10_000
	random, l := rand.New(rand.NewPCG(1, 2)), newLeader()
	l.load(manyKeys(keys, []byte("v"), 0))
	start, run := l.State, NewRun(l.Position())
	prefixes := []string{"", "/registry/", "/registry/tasks/00000", "/registry/tasks/000004", "/registry/tasks/0000041", "/s"}
	check := func(how string, s *State) {
		t.Helper()
		if !bytes.Equal(s.AppendMeta(nil), l.AppendMeta(nil)) {
			t.Fatalf("%s, the limits are %+v", how, s.limits.Set().All())
		}
		for i, its := range s.limits.Set().All() {
			var want limit.Use
			s.keys.ascend(entry.PrefixRange([]byte(its.Name)), func(kv *entry.KeyValue) bool {
				if its.Uncounted == "" || string(kv.Key) < its.Uncounted {
					want.Bytes, want.Keys = want.Bytes+keyValueBytes(kv), want.Keys+1
				}
				return true
			})
			if got := s.limits.Use(i); got != want {
				t.Fatalf("%s, %+v uses %+v, want %+v", how, its, got, want)
			}
		}
	}
	partial := 0
	for round := range 40 {
		prefix := prefixes[random.IntN(len(prefixes))]
		l.do(limiting(prefix, limit.Bytes, []int64{1 << 30, 1 << 31, limit.Remove}[random.IntN(3)], 0))
		for range 50 {
			key := fmt.Sprintf("/registry/tasks/%09d", random.IntN(keys+500))
			l.do([]Command{ofSize(key, 30+random.IntN(500)), deleting(key)}[random.IntN(2)])
		}
		if l.limits.Set().NextDue() != 0 {
			partial++
			l.log(l.Housekeep(entry.Stamp{Wall: 1}))
		}
		if check("entry by entry", l.State); round%4 != 3 {
			continue
		}
		for _, r := range l.records {
			run.Add(r.Entry)
		}
		l.records = nil
		check("by a run", start.ApplyRun(run))
		loaded, err := Load(l.AppendMeta(nil), [][]*entry.KeyValue{allKeys(l.State)})
		if err != nil {
			t.Fatal(err)
		}
		check("from a snapshot", loaded)
	}
	l.now.Wall = 1
	if l.pass(0); partial == 0 || l.limits.Set().NextDue() != 0 {
		t.Errorf("%d rounds had a count under way, and left are %+v", partial, l.limits.Set().All())
	}
	check("in the end", l.State)
}
