package undo

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// A story is a history that is written by hand.
type story struct{ *Leader }

func newStory(t *testing.T) story { return story{NewLeader(t, Small, archive.Policy{})} }

func (s story) stamp() entry.Stamp {
	return entry.Stamp{Wall: s.Now.UnixMilli(), Clock: s.Now.Sub(Birth).Milliseconds()}
}

// do logs a command under that name, which may be empty, and reports whether it changed a key.
func (s story) do(name string, c store.Command) bool {
	v, body := s.State().Decide(store.Proposal{Command: c, Caller: auth.Caller{Name: name}}, s.stamp())
	if body != nil {
		s.Append(*body)
	}
	return v.Wrote
}

func (s story) put(name, key, value string) {
	s.do(name, store.Put(&pb.PutRequest{Key: []byte(key), Value: []byte(value)}))
}

// snapshot takes one of the present, and makes it the floor if asked to.
func (s story) snapshot(floor bool) {
	s.Flush()
	load, _ := s.Retain(s.State())
	taken := Must(s.Archive.PutSnapshot(s.Ctx, s.Head(), s.State(), load))
	a := head.Amendment{Snapshots: append(s.Latest.Snapshots, taken)}
	if floor {
		a.Floor = taken.At
	}
	Must(0, s.Amend(s.Ctx, a))
}

func (s story) plan(user string, revision int64) (*Plan, error) {
	s.Flush()
	p := &Plan{user: user, source: Source{Archive: s.Reader()}}
	_, err := p.findUsersChanges(s.Ctx, archive.RestorePoint{Revision: revision})
	return p, err
}

type version struct {
	value string // which begins with its true author's name
	lease int64
}

func versionOf(kv *entry.KeyValue) version {
	if kv == nil {
		return version{}
	}
	return version{string(kv.Value.Bytes()), kv.Lease}
}

// The model knows every true author, and runs the history again without eve.
func TestAnUndoByUserLeavesEachKeyAsItWouldBeWithoutThatUserOrNamesIt(t *testing.T) {
	keys := []string{"a", "b", "c", "d"}
	var changed, named int
	for seed := range uint64(600) {
		s, random := newStory(t), rand.New(rand.NewPCG(seed, 0))
		pick := func(from ...string) string { return from[random.IntN(len(from))] }
		var (
			without      map[string]version
			moment       int64
			lease        int64                                  // the one that is live, if it is not 0
			plain, mixed = map[string]bool{}, map[string]bool{} // eve has written it; it is not hers alone since, or its past is unknown
		)
		begin, floors, chooses := random.IntN(6), random.IntN(2) == 0, random.IntN(2) == 0
		for step := range 18 {
			if step == begin && (floors || chooses) || step == 0 {
				without, moment = map[string]version{}, s.State().Revision()
				clear(plain)
				clear(mixed)
				for _, key := range keys {
					without[key] = versionOf(s.State().Get([]byte(key)))
					mixed[key] = !chooses && without[key] != version{}
				}
				if floors && step == begin {
					s.snapshot(true)
				}
			}
			user, key := pick("eve", "eve", "bob"), pick(keys...)
			logged := user
			if random.IntN(15) == 0 { // as by an older release
				logged = ""
			}
			put := &pb.PutRequest{Key: []byte(key), Value: fmt.Append(nil, user, step)}
			command, next := store.Put(put), version{value: string(put.Value)}
			switch random.IntN(8) {
			case 0:
				command, next = store.DeleteRange(&pb.DeleteRangeRequest{Key: put.Key}), version{}
			case 1:
				put.Value, put.IgnoreValue, next.value = nil, true, without[key].value
			case 2:
				if lease == 0 {
					lease = int64(step + 1)
					s.do(user, store.Command{Kind: store.KindGrant, Lease: lease, TTL: 5})
				}
				put.Lease, next.lease = lease, lease
			case 3:
				s.do("", store.Command{Kind: store.KindRevoke, Lease: lease}) // which without a receipt is an expiry
				for key, v := range without {
					if lease != 0 && v.lease == lease {
						without[key] = version{}
					}
				}
				lease = 0
				continue
			}
			if !s.do(logged, command) {
				continue
			}
			if user != "eve" {
				without[key] = next
			}
			plain[key], mixed[key] = plain[key] || user == "eve", mixed[key] || logged == "" || plain[key] && user != "eve"
		}

		if !chooses {
			moment = 0
		}
		p, err := s.plan("eve", moment)
		if err != nil && strings.Contains(err.Error(), "has no write of") && !strings.Contains(fmt.Sprint(plain), "true") {
			continue
		} else if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		after, left := map[string]version{}, map[string]bool{}
		for _, key := range keys {
			after[key] = versionOf(s.State().Get([]byte(key)))
		}
		for _, c := range p.changes {
			v := versionOf(c.past)
			if !chooses && strings.HasPrefix(v.value, "eve") {
				t.Errorf("seed %d: it puts back %q", seed, v.value)
			}
			after[string(c.key)], left[string(c.key)] = v, v.lease != 0 && v.lease != lease // judgeLeases names that
			changed++
		}
		for _, o := range p.leftOut {
			if left[string(o.key)], named = true, named+1; !mixed[string(o.key)] {
				t.Errorf("seed %d: it leaves %s for no reason: %s", seed, o.key, o.why)
			}
		}
		for _, key := range keys {
			if !left[key] && after[key] != without[key] {
				t.Errorf("seed %d: %s ends as %v, and without eve it would be %v", seed, key, after[key], without[key])
			}
		}
		if (p.Incomplete() != nil) != (len(p.leftOut) > 0) {
			t.Errorf("seed %d: it leaves out %d keys, and ends with %v", seed, len(p.leftOut), p.Incomplete())
		}
	}
	if changed < 300 || named < 300 {
		t.Errorf("it changed %d keys, and named %d", changed, named)
	}
}

func TestAnUndoByUserThatMeetsALostChunkNamesAMomentThatWorks(t *testing.T) {
	s := newStory(t)
	s.put("root", "key", "good")
	s.Flush()
	Must(0, s.Bucket.Delete(s.Ctx, objname.Chunk(s.Latest.Chunks[0])))
	s.put("root", "other", "")
	s.snapshot(false)
	s.put("eve", "key", "bad")
	if _, err := s.plan("eve", 0); err == nil || !strings.HasSuffix(err.Error(), "give --revision 3") {
		t.Errorf("it ended with %v", err)
	}
	if p := Must(s.plan("eve", 3)); len(p.changes) != 1 || versionOf(p.changes[0].past).value != "good" {
		t.Errorf("it plans %v", p.changes)
	}
}

func TestAnUndoByUserTakesNoWriteOfEtcdsForTheImporters(t *testing.T) {
	s := newStory(t)
	s.States = []*store.State{Must((&store.Seed{Revision: 10, Source: 5}).State())} // as of a compaction
	s.States, s.Records = append(s.States, s.State()), s.Records[:1]
	s.Latest.Tip, s.Latest.Epoch = s.State().Position(), s.State().Position().Epoch+1
	s.snapshot(true)
	for i, key := range []string{"kept", "spoiled"} {
		kv := entry.KeyValue{Key: []byte(key), Value: entry.ValueOf([]byte("alice")), CreateRevision: int64(11 + i), Version: 1}
		// v0.5.0 logged it as it would have a put of root's.
		_, put := s.State().Decide(store.Proposal{Command: store.Put(&pb.PutRequest{Key: kv.Key}), Caller: auth.Caller{Name: "root"}}, s.stamp())
		s.Append(entry.Body{Changes: []entry.KeyValue{kv}, Effects: put.Effects})
	}
	if _, err := s.plan("root", 0); err == nil {
		t.Error("it goes ahead before the switch")
	}
	s.do("root", store.Command{Kind: store.KindImport, Import: &store.Import{Source: 5, After: 12, Switch: true, Keys: 2}})
	s.put("root", "spoiled", "root")
	for range 2 {
		if p := Must(s.plan("root", 0)); len(p.changes) != 1 || versionOf(p.changes[0].past).value != "alice" || p.Incomplete() != nil {
			t.Errorf("it plans %v, and leaves out %v", p.changes, p.leftOut)
		}
		if p := Must(s.plan("root", 11)); len(p.changes) != 0 || p.Incomplete() == nil {
			t.Errorf("from before the switch it plans %v, and leaves out %v", p.changes, p.leftOut)
		}
		s.snapshot(false)
	}
}
