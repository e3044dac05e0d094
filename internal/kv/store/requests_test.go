package store

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"

	"github.com/cespare/xxhash/v2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/auth"
)

var fence = Command{Kind: KindFence}

func TestARequestIsAppliedOnceAndKeepsItsVerdict(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	l := newLeader()
	var proposals []Proposal
	var verdicts []Result
	for i := range 3 * segmentReceiptsMax {
		p := Proposal{Command: put("key", "value"), ID: l.newID(i)}
		if i%100 == 0 {
			p.ID.Since = 1
		}
		proposals, verdicts = append(proposals, p), append(verdicts, l.propose(p))
		if id, v, ok := DedupRecordOf(l.records[i].Entry); !ok || id != p.ID || !reflect.DeepEqual(v, verdicts[i]) {
			t.Fatalf("entry %d has the receipt %v, %+v", i, id, v)
		}
	}
	for _, stage := range []string{"live", "loaded"} {
		for i, p := range proposals {
			if p.Repeat = i%2 == 0; i%3 == 0 {
				p.Command = fence
			}
			if v, body := l.Decide(p, l.now); !reflect.DeepEqual(v, verdicts[i]) || body != nil {
				t.Fatalf("%s: request %d again: %+v and %v, want %+v alone", stage, i, v, body, verdicts[i])
			}
		}
		l.load(allKeys(l))
	}
}

func TestALateFirstCopyCannotContradictAnAnswer(t *testing.T) {
	create := swap([]byte("key"), 2, []byte("late"))
	for name, overtaker := range map[string]Proposal{"repeat": {Command: create, Repeat: true}, "fence": {Command: fence}} {
		l := newLeader()
		overtaker.ID = l.newID(1)
		answered := l.propose(overtaker)
		l.do(put("key", "now the compare holds"))
		if late := l.propose(Proposal{Command: create, ID: overtaker.ID}); !reflect.DeepEqual(late, answered) || late.Wrote || l.Revision() != 2 {
			t.Errorf("after a %s answered %+v, the first copy got %+v", name, answered, late)
		}
	}
}

func TestAFirstCopyThatChangesNothingIsNotLogged(t *testing.T) {
	l := newLeader()
	for i, c := range []Command{swap([]byte("key"), 7, nil), putLeased("key", "", 1), {Kind: KindClock}, renew(1)} {
		if _, body := l.Decide(Proposal{Command: c, ID: l.newID(i)}, l.now); body != nil {
			t.Errorf("command %d was logged", i)
		}
	}
}

func TestAnIDFromTheFutureIsRefusedAndNotKept(t *testing.T) {
	l := newLeader()
	for _, c := range []Command{put("key", ""), fence} {
		if v, body := l.Decide(Proposal{Command: c, ID: RequestID{Since: 2}, Repeat: true}, l.now); v.Refusal != SinceAhead || body != nil {
			t.Errorf("got %+v and %v", v, body)
		}
	}
}

func TestAForgottenRequestIsTooOldAndNeverAppliedAgain(t *testing.T) {
	l := newLeader()
	var proposals []Proposal
	for minute := range 30 {
		proposals = append(proposals, Proposal{Command: put("key", ""), ID: l.newID(minute)})
		l.propose(proposals[minute])
		l.pass(60_000)
	}
	for minute, p := range proposals {
		v, body := l.Decide(p, l.now)
		if age := 30 - minute; body != nil || age <= 10 && !v.Wrote || age > 12 && v.Refusal != TooOld {
			t.Errorf("a repeat after %d minutes got %+v and %v", age, v, body)
		}
	}
	l.pass(20 * 60_000)
	fresh := l.propose(Proposal{Command: put("key", ""), ID: l.newID(99)})
	if l.pass(0); l.requests.count != 1 || !fresh.Wrote {
		t.Errorf("a store that was idle keeps %d requests after a fresh one, which got %+v", l.requests.count, fresh)
	}
}

func TestTheRequestsKeptAreBounded(t *testing.T) {
	l := newLeader()
	for i := range requestsKept + requestsKept/9 + 1 {
		l.requests.add(dedupRecord{nonce: l.newID(i).Nonce, revision: l.Revision(), wrote: true})
		l.position.Revision++
	}
	if l.pass(0); l.requests.count != 1_000_000 {
		t.Errorf("%d writes are remembered", l.requests.count)
	}
}

func TestAtAHighRateRequestsAreRememberedWhileTheyMayBeRepeatedIfTheMemoryAllows(t *testing.T) {
	const perMilli, seconds = 50, 40
	for _, c := range []struct {
		quota       Quota
		least, most int
	}{
		{Quota{MemoryBytes: 4 << 30}, 30_000 * perMilli, 34_000 * perMilli},
		{Quota{MemoryBytes: 1_200_000 * 8 * receiptMemoryBytes}, 1_080_000, 1_200_000},
		{Quota{MemoryBytes: 100 << 20}, 1_000_000, 1_111_111},
	} {
		l := newLeader()
		var ids []RequestID // one for each second
		for i := range seconds * 1000 * perMilli {
			id := l.newID(i)
			l.now.Clock = int64(i / perMilli)
			l.requests.add(newDedupRecord(id, Result{Revision: l.Revision(), Wrote: true}, l.now.Clock))
			l.position.Revision++
			if i%(1000*perMilli) == 0 {
				ids = append(ids, id)
			}
			if (i+1)%(100*perMilli) != 0 {
				continue
			}
			l.log(l.HousekeepWithin(c.quota, l.now))
			if n := l.requests.count; n < min(i, c.least) || n > c.most {
				t.Fatalf("%+v: %d of %d requests are remembered", c.quota, n, i+1)
			}
		}
		for second, id := range ids {
			v, body := l.Decide(Proposal{Command: put("key", ""), ID: id, Repeat: true}, l.now)
			remembered := v.Wrote && v.Revision == id.Since
			if body != nil || !remembered && (v.Refusal != TooOld || (seconds-second)*1000*perMilli <= c.least) {
				t.Errorf("%+v: a repeat from second %d got %+v and %v", c.quota, second, v, body)
			}
		}
	}
}

func TestEveryFieldOfAReceiptIsKeptHoweverFarItIsFromTheOneBefore(t *testing.T) {
	var table requestTable
	var want []dedupRecord
	random, r := rand.New(rand.NewPCG(1, 2)), dedupRecord{}
	for i := range 2000 {
		r = dedupRecord{revision: r.revision, clock: r.clock, refusal: Refusal(random.IntN(256)), wrote: i&1 != 0, succeeded: i&2 != 0, noOp: i&4 != 0}
		binary.LittleEndian.PutUint64(r.nonce[8:], uint64(i))
		if i%10 == 0 {
			r.revision += 1<<random.IntN(36) - random.Int64N(2)
			r.clock += 1<<random.IntN(36) - random.Int64N(2)
		}
		if i > 500 && random.IntN(20) == 0 {
			r.owner, r.digest = random.Uint64(), Digest(random.Uint64())
		}
		if i > 1000 && random.IntN(300) == 0 {
			r.sight = sight{byte(i), 15: 1}
		}
		table.add(r)
		want = append(want, r)
	}
	if !slices.Equal(slices.Collect(table.all()), want) {
		t.Error("the table lists other receipts than it was given")
	}
	for _, r := range want {
		if got := table.findAmongAll(RequestID{Nonce: r.nonce, Since: r.revision}, func(*dedupRecord) bool { return true }); got == nil || *got != r {
			t.Fatalf("found %+v, want %+v", got, r)
		}
	}
}

func TestAFloodWithoutUsersIsBoundedAndThenForgotten(t *testing.T) {
	const idle, grants = requestsKept / 2, requestsKept
	l := newLeader()
	for i := range idle + grants {
		l.requests.add(dedupRecord{nonce: l.newID(i).Nonce, revision: l.Revision(), succeeded: i >= idle})
	}
	l.pass(0)
	if v := l.propose(Proposal{Command: grant(1, 60), ID: l.newID(-1)}); v.Refusal != Overloaded {
		t.Errorf("a grant in a flood got %+v", v)
	}
	if v := l.propose(Proposal{Command: fence, ID: l.newID(-2)}); v.Refusal != TooOld {
		t.Errorf("a fence that cannot be kept got %+v", v)
	}
	l.propose(Proposal{Command: put("key", ""), ID: l.newID(-3)})
	if l.pass(requestMillis + 1); l.requests.count > requestsKept {
		t.Errorf("a write did not let the floor pass the flood: %d are remembered", l.requests.count)
	}
}

func TestAFloodThatWritesNoKeyStopsOnlyItsSender(t *testing.T) {
	const mallory, alice = 1, 2
	for name, c := range map[string]struct {
		owner   uint64
		like    dedupRecord
		next    Command
		refusal Refusal
	}{
		"a user's Resolve calls":      {mallory, dedupRecord{refusal: Fenced}, fence, TooOld},
		"a user's idle repeats":       {mallory, dedupRecord{succeeded: true, noOp: true}, swap([]byte("key"), 7, nil), TooOld},
		"a user's grants":             {mallory, dedupRecord{succeeded: true}, grant(9, 60), Overloaded},
		"Resolve calls without users": {0, dedupRecord{refusal: Fenced}, fence, TooOld},
	} {
		l, sent := newLeader(), 0
		as := func(owner uint64, c Command) Proposal {
			sent++
			id := l.newID(sent)
			id.Owner = owner
			return Proposal{Command: c, ID: id, Repeat: c.Kind != KindGrant}
		}
		l.do(Command{Kind: KindAuth, Auth: &auth.Change{Op: auth.AddUser, User: "mallory"}}) // or a snapshot has no owners
		// Receipts are added directly, and the leader is asked now and then, to save time.
		for v, _ := l.Decide(as(c.owner, c.next), l.now); v.Refusal != c.refusal; v, _ = l.Decide(as(c.owner, c.next), l.now) {
			for range 10_000 {
				r := c.like
				r.nonce, r.owner, r.revision = as(c.owner, c.next).ID.Nonce, c.owner, l.Revision()
				l.requests.add(r)
			}
			if l.requests.count > 2*requestsKept {
				t.Fatalf("%s: nothing stops them", name)
			}
		}
		l.load(nil)
		if v := l.propose(as(c.owner, c.next)); v.Refusal != c.refusal {
			t.Errorf("%s: after a restart, one more got %+v", name, v)
		}
		other := c.owner * alice
		addRole := Command{Kind: KindAuth, Auth: &auth.Change{Op: auth.AddRole, Role: "r"}}
		for _, p := range []Proposal{as(other, grant(1, 60)), as(other, Command{Kind: KindRevoke, Lease: 1}), as(c.owner, Command{Kind: KindCompact, Revision: 1}), as(c.owner, addRole)} {
			if v := l.propose(p); v.Refusal != Accepted {
				t.Errorf("%s: a command of kind %d got %+v", name, p.Command.Kind, v)
			}
		}
		if v := l.propose(as(other, fence)); other != c.owner && v.Refusal != Fenced {
			t.Errorf("%s: another user's Resolve got %+v", name, v)
		}
		l.propose(as(other, put("key", "")))
		if c.owner != 0 && c.refusal == TooOld {
			l.pass(2 * requestMillis)
		}
		if v := l.propose(as(c.owner, c.next)); v.Refusal == c.refusal {
			t.Errorf("%s: still refused after a write, and the time that it takes to forget", name)
		}
	}
}

func TestStatesThatBranchKeepTheirOwnRequests(t *testing.T) {
	trunk := newLeader()
	trunk.propose(Proposal{Command: put("key", ""), ID: trunk.newID(0)})
	before := trunk.AppendMeta(nil)
	const branches, writes = 4, 50
	var group sync.WaitGroup
	for b := range branches {
		group.Go(func() {
			l := &leader{State: trunk.State, epoch: 2}
			for i := range writes {
				l.propose(Proposal{Command: put("key", ""), ID: trunk.newID(1 + b*writes + i)})
			}
			for i := range branches * writes {
				if v, _ := l.Decide(Proposal{Command: fence, ID: trunk.newID(1 + i)}, l.now); v.Wrote != (i/writes == b) {
					t.Errorf("branch %d says %+v of a request to branch %d", b, v, i/writes)
				}
			}
		})
	}
	group.Wait()
	if !bytes.Equal(trunk.AppendMeta(nil), before) {
		t.Error("the trunk changed")
	}
}

func TestAJumpCompactsAndDisownsOlderRequests(t *testing.T) {
	l := newLeader()
	lost := l.newID(1)
	l.log(&entry.Body{JumpTo: 1000})
	if v := l.propose(Proposal{Command: fence, ID: lost}); v.Refusal != TooOld || l.Compacted() != 1000 || l.Revision() != 1000 {
		t.Fatalf("got %+v at revision %d, compacted to %d", v, l.Revision(), l.Compacted())
	}
}

func TestALeadersOwnJumpHappensOnceAndForgetsNoRequest(t *testing.T) {
	l := newLeader()
	asked := Proposal{Command: fence, ID: l.newID(1)}
	first := l.propose(asked)
	for _, revision := range []int64{1000, 1000, 500} {
		l.propose(Proposal{Command: Command{Kind: KindJump, Revision: revision}})
	}
	if v := l.propose(asked); v.Refusal != first.Refusal || v.Revision != first.Revision || l.Compacted() != 1000 || l.Revision() != 1000 || len(l.records) != 2 {
		t.Fatalf("got %+v at revision %d, compacted to %d, after %d entries", v, l.Revision(), l.Compacted(), len(l.records))
	}
}

func TestASeedDisownsOlderRequests(t *testing.T) {
	s, err := (&Seed{Revision: 9}).State()
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []Command{fence, put("key", "")} {
		if v, _ := s.Decide(Proposal{Command: c, ID: RequestID{Since: 8}}, entry.Stamp{}); v.Refusal != TooOld {
			t.Errorf("a command of kind %d got %+v", c.Kind, v)
		}
	}
}

func TestUsersWhoseNamesHashAlikeDoNotShareRequestIDs(t *testing.T) {
	l := newLeader()
	id := l.newID(1)
	for _, name := range []string{"m20821", "m48662"} { // the low 32 bits of their XXH64 are equal
		id.Owner = auth.Caller{Name: name}.Tag()
		l.propose(Proposal{Command: put(name, ""), ID: id})
		if l.load(allKeys(l)); l.Get([]byte(name)) == nil || !l.Remembers(id) {
			t.Errorf("%s's put was not applied, or not remembered", name)
		}
	}
}

// A lookup walks a row of taken slots to its end.
func TestIDsChosenToCollideLeaveNoLongRowOfSlots(t *testing.T) {
	table := requestTable{open: span{segment: newSegment(segmentReceiptsMax, new(dedupRecord))}}
	const ids = segmentReceiptsMax / 4
	for n := uint64(0); table.count < ids; n++ {
		r := dedupRecord{wrote: true}
		if binary.LittleEndian.PutUint64(r.nonce[:], n); xxhash.Sum64(r.nonce[:])%uint64(len(table.open.slots)) < ids/8 {
			table.add(r)
		}
	}
	for i, row := 0, 0; i < len(table.open.slots); i++ {
		if row++; table.open.slots[i].Load() == 0 {
			row = 0
		} else if row > ids/8 {
			t.Fatalf("%d slots in a row are taken", row)
		}
	}
}

func TestADeletionOfNothingIsNeverTakenForApplied(t *testing.T) {
	l, idle := newLeader(), DeleteRange(&pb.DeleteRangeRequest{Key: []byte("missing")})
	first := l.propose(Proposal{Command: idle, ID: l.newID(1)})
	repeat := l.propose(Proposal{Command: idle, ID: l.newID(1), Repeat: true})
	_, logged, _ := DedupRecordOf(l.records[0].Entry)
	l.load(nil)
	for i, v := range []Result{first, repeat, logged, l.propose(Proposal{Command: fence, ID: l.newID(1)})} {
		if v.AppliedAt() != 0 || !v.Succeeded {
			t.Errorf("verdict %d is %+v", i, v)
		}
	}
}

func TestAUsersResolveCallsDoNotPushOutOthersWrites(t *testing.T) {
	l := newLeader()
	written := Proposal{Command: put("key", ""), ID: l.newID(0)}
	l.propose(written)
	flood := func(n int) (v Result) {
		id := l.newID(n)
		id.Owner = 1
		if v, _ = l.Decide(Proposal{Command: fence, ID: id}, l.now); v.Refusal == Fenced {
			for range 10_000 { // directly, to save time
				l.requests.add(newDedupRecord(id, v, l.now.Clock))
				id.Nonce[14], id.Nonce[15] = byte(l.requests.count>>8), byte(l.requests.count)
			}
		}
		return v
	}
	for n := 1; n <= 2*requestsKept/10_000; n++ {
		flood(n)
		l.do(put("key", ""))
		l.pass(1)
	}
	if v := l.propose(written); !v.Wrote {
		t.Errorf("the write's repeat got %+v", v)
	}
	l.propose(Proposal{Command: put("key", ""), ID: l.newID(-1)})
	if l.pass(2 * requestMillis); flood(-2).Refusal != Fenced {
		t.Error("the flood's sender is refused for good")
	}
}

func TestAnotherUsersCopyIsKnownThoughNodesMakeOtherCommandsOfItAndTheStateIsLoaded(t *testing.T) {
	l := newLeader()
	for i, pair := range [][2]Command{
		{{Kind: KindGrant, Lease: 1, TTL: 60, Margin: 500}, {Kind: KindGrant, Lease: 1, TTL: 60, Margin: 5000}},
		{{Kind: KindAuth, Auth: &auth.Change{Op: auth.AddUser, User: "a", Secret: []byte("salted")}}, {Kind: KindAuth, Auth: &auth.Change{Op: auth.AddUser, User: "a", Secret: []byte("otherwise")}}},
	} {
		id := l.newID(i)
		send := func(owner uint64, c Command) Refusal {
			id.Owner = owner
			p, err := DecodeProposal(Proposal{Command: c, ID: id, Digest: c.Digest(false)}.Append(nil))
			if err != nil {
				t.Fatal(err)
			}
			return l.propose(p).Refusal
		}
		first := send(1, pair[0])
		l.load(allKeys(l))
		if again, other := send(2, pair[1]), send(2, put("key", "")); first != Accepted || again != OtherSender || other != Accepted {
			t.Errorf("%d: the first copy: %v; another user's: %v; another request: %v", i, first, again, other)
		}
	}
}
