package recovery

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/wal"
	"github.com/cairn-kv/cairn/internal/storage/wal/memfs"
	"github.com/cairn-kv/cairn/test/known"
)

// A holder is a voter's disk after an outage. Most of its backlog is spilled, and the rest is in its log.
type holder struct {
	*Leader
	name    string
	disk    *memfs.FS
	archive *archive.Archive
}

const (
	spilledEntries = 60
	loggedEntries  = 10
)

// afterOutage returns two holders that have cut their chunks at different places.
func afterOutage(t *testing.T) (l *Leader, a, b *holder) {
	return afterOutageWith(t, func(l *Leader, i int) { l.Put(fmt.Sprint(i), 20) })
}

// afterOutageWith is afterOutage with other writes, of one entry each.
func afterOutageWith(t *testing.T, write func(l *Leader, i int)) (l *Leader, a, b *holder) {
	l = NewLeader(t, Small, archive.Policy{})
	l.Run(2, 10)
	l.Latest.Voters = head.Voters{{Name: "a", Incarnation: voter}, {Name: "b", Incarnation: voter}}
	l.Latest.SetReplicas(3)
	l.PutHead()
	for i := range spilledEntries + loggedEntries {
		write(l, i)
	}
	hold := func(name string, chunkEntries int) *holder {
		h := &holder{Leader: l, name: name, disk: memfs.New()}
		log, _ := h.open()
		after, records := l.Latest.Tip, l.Records[l.Latest.Tip.Index:]
		for len(records) > loggedEntries {
			n := min(chunkEntries, len(records)-loggedEntries)
			after, records = Must(h.archive.SpillChunk(l.Latest.Cluster, after, records[:n])).Last, records[n:]
		}
		err := log.Replace(after, nil)
		for _, r := range records {
			err = errors.Join(err, log.Append([]*entry.Entry{r.Entry}))
		}
		if err != nil {
			t.Fatal(err)
		}
		return h
	}
	return l, hold("a", 7), hold("b", 11)
}

func (h *holder) open() (*wal.Log, wal.Contents) {
	h.disk.Kill()
	o := h.Opts
	o.Spill = archive.NewSpill(h.disk, "data", nil)
	log, local, err := o.Spill.OpenLog(wal.Options{Cluster: h.Latest.Cluster, Incarnation: voter, SegmentBytes: 1 << 16}, h.Latest.Mark())
	if err != nil {
		h.T.Fatal(err)
	}
	h.archive = archive.New(h.Bucket, o)
	return log, local
}

func (h *holder) flip(file string, at int) {
	data := Must(h.disk.ReadFile(file))
	data[at] ^= 1
	h.disk.WriteFile(file, data)
}

// stray is a file that has no place in a backlog. A start that finds it makes remains of all the others.
const stray = "chunks_0000000000000007_9000000000000000-9000000000000000.0000000000000000.e9223372036854775807"

func (h *holder) spoilChunk(n int) {
	dir := path.Join("data", archive.SpillDir)
	h.flip(path.Join(dir, Must(h.disk.List(dir))[n]), 20)
	h.disk.WriteFile(path.Join(dir, stray), nil)
}

func (h *holder) spoilBatch(n int) {
	for _, name := range Must(h.disk.List("data")) {
		if data := Must(h.disk.ReadFile("data/" + name)); strings.HasSuffix(name, ".log") && data[n*4096+24] != 0 {
			h.flip("data/"+name, n*4096+40)
		}
	}
}

// restartAndSave does what a node does that finds damage, is restarted once more, and has no leader.
func (h *holder) restartAndSave() {
	if _, local := h.open(); local.Damage == nil || len(local.Incarnations) != 1 {
		h.T.Fatalf("%s passes for whole", h.name)
	}
	h.open()
	h.save(h.Latest.Tip)
}

// save saves what the disk has, with an empty log that ends there.
func (h *holder) save(end entry.Position) {
	log := head.SavedLog{Node: h.name, Seen: h.Latest.Mark(), Base: end, Last: end, Process: voter + 1, Sealed: true}
	if err := h.archive.SaveLog(h.Ctx, log, nil); err != nil {
		h.T.Fatal(err)
	}
}

func planWithout(l *Leader, acceptLoss bool) (*Plan, error) {
	return NewPlan(l.Ctx, l.Reader(), Options{GiveUp: []string{"a", "b"}, AssumeStopped: true, AcceptLoss: acceptLoss, Logger: slog.New(slog.DiscardHandler)})
}

func eachHead(t *testing.T, name string, story func(t *testing.T, loseHead func(*Leader))) {
	t.Run(name, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { story(t, func(*Leader) {}) }) })
	t.Run(name+", and the head is lost", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			story(t, func(l *Leader) {
				if err := l.Archive.PutNode(l.Ctx, head.Node{Member: l.Latest.Voters[0], Seen: l.Latest.Mark()}); err != nil {
					t.Fatal(err)
				}
				l.Replace(objname.Head, nil)
			})
		})
	})
}

func TestARecoveryKeepsEveryWriteThatIsSoundOnSomeDisk(t *testing.T) {
	for name, spoil := range map[string]func(a, b *holder){
		"chunks in the middle":   func(a, b *holder) { a.spoilChunk(1); b.spoilChunk(3) },
		"the first and the last": func(a, b *holder) { a.spoilChunk(0); b.spoilChunk(5) },
		"two chunks on each":     func(a, b *holder) { a.spoilChunk(0); b.spoilChunk(1); a.spoilChunk(4); b.spoilChunk(4) },
		"both logs":              func(a, b *holder) { a.spoilBatch(2); b.spoilBatch(6) },
		"a disk is full at first": func(a, b *holder) {
			a.spoilChunk(1)
			b.spoilChunk(3)
			a.disk.SetCapacity(1)
			a.open()
			a.disk.SetCapacity(0)
		},
		"everything": func(a, b *holder) { a.spoilChunk(8); a.spoilBatch(7); b.spoilChunk(2); b.spoilBatch(0) },
	} {
		eachHead(t, name, func(t *testing.T, loseHead func(*Leader)) {
			l, a, b := afterOutage(t)
			spoil(a, b)
			a.restartAndSave()
			b.restartAndSave()
			loseHead(l)
			p, err := planWithout(l, false)
			if err != nil {
				t.Fatal(err)
			}
			h := Must(p.Apply(l.Ctx))
			if _, _, err := l.Reader().Restore(l.Ctx, nil); err != nil || Must(l.Reader().Kinship(l.Ctx, h.Manifest, l.State().Position())) != archive.OnHistory {
				t.Fatalf("the history lacks %v: %v\n%s", l.State().Position(), err, p)
			}
			passedBy, err := a.archive.TrimRemains(l.Ctx, &h)
			_ = a.disk.Remove(path.Join("data", archive.RemainsDir, stray))
			if left := Must(a.disk.List("data/" + archive.RemainsDir)); err != nil || len(passedBy) > 0 || len(left) > 2 {
				t.Errorf("more than the damaged files are left: %v, %v", left, err)
			}
		})
	}
}

func TestARecoveryStopsAtAHoleInEveryDiskOnlyIfThatLossIsAccepted(t *testing.T) {
	for name, save := range map[string]func(*holder){
		"the nodes restart": (*holder).restartAndSave,
		"their logs are empty": func(h *holder) {
			h.disk.Kill()
			log, _, err := wal.Open(h.disk, "data", wal.Options{Incarnation: voter})
			if err = errors.Join(err, log.Replace(h.archive.Spilled().Tip, nil)); err != nil {
				h.T.Fatal(err)
			}
			h.restartAndSave()
		},
		"they run on": func(h *holder) { h.save(h.archive.Spilled().Tip) },
	} {
		eachHead(t, name, func(t *testing.T, loseHead func(*Leader)) {
			l, a, b := afterOutage(t)
			a.spoilChunk(2)
			b.spoilChunk(1)
			save(a)
			save(b)
			loseHead(l)
			if _, err := planWithout(l, false); !errors.Is(err, ErrLoss) {
				t.Fatalf("got %v", err)
			}
			p := Must(planWithout(l, true))
			if p.kept.Last().Index != l.Latest.Tip.Index+14 || !strings.Contains(p.String(), "are LOST, even if they were confirmed") {
				t.Fatalf("the plan is:\n%s", p)
			}
			h := Must(p.Apply(l.Ctx))
			before := len(Must(a.disk.List("data/" + archive.RemainsDir)))
			h.Tip.Index += spilledEntries + loggedEntries // as once the cluster has gone on
			_, _ = a.archive.TrimRemains(l.Ctx, &h)
			if after := len(Must(a.disk.List("data/" + archive.RemainsDir))); after < before-2 {
				t.Errorf("%d pieces were deleted, though the bucket has only the first two", before-after)
			}
		})
	}
}

func TestARecoveryKeepsTheSoundWritesAfterAHoleInEveryDisk(t *testing.T) {
	const lostLease = 77
	for name, c := range map[string]struct {
		files, batches []int
		runsOn         bool
	}{
		"one file":           {files: []int{2}},
		"and it runs on":     {files: []int{2}, runsOn: true},
		"the first and more": {files: []int{0, 3, 4, 8}},
		"a batch of the log": {batches: []int{4}},
		"both":               {files: []int{5}, batches: []int{2, 6}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l, a, _ := afterOutageWith(t, func(l *Leader, i int) {
					switch key := fmt.Sprint(i % 40); {
					case i == 15:
						l.Do(store.Command{Kind: store.KindGrant, Lease: lostLease, TTL: 100})
					case i == 50:
						l.Do(store.Put(&pb.PutRequest{Key: []byte(key), Lease: lostLease}))
					case i == 56 || i == 45:
						l.Do(store.DeleteRange(&pb.DeleteRangeRequest{Key: []byte(key)}))
					default:
						l.Put(key, []int{20, 300, 1100}[i%3])
					}
				})
				lost := map[entry.Index]bool{}
				for _, n := range c.files {
					chunk := a.archive.Spilled().Chunks[n]
					for i := chunk.After.Index + 1; i <= chunk.Last.Index; i++ {
						lost[i] = true
					}
					a.spoilChunk(n)
				}
				for _, n := range c.batches {
					lost[a.archive.Spilled().Tip.Index+entry.Index(n)+1] = true
					a.spoilBatch(n)
				}
				records := l.Records
				if c.runsOn {
					records = records[:a.archive.Spilled().Tip.Index]
					a.save(a.archive.Spilled().Tip)
				} else {
					a.restartAndSave()
				}
				want, leaseIsLost := map[string]*entry.KeyValue{}, lost[l.Latest.Tip.Index+16]
				for _, r := range records {
					for i := 0; i < len(r.Changes) && !lost[r.Index]; i++ {
						kv := &r.Changes[i]
						if want[string(kv.Key)] = kv; kv.Deleted() || kv.Lease == lostLease && leaseIsLost {
							delete(want, string(kv.Key))
						}
					}
				}

				p := Must(planWithout(l, true))
				if !strings.Contains(p.String(), fmt.Sprint("\n", len(lost), " later entries")) {
					t.Errorf("%d entries are lost, and the plan is:\n%s", len(lost), p)
				}
				h := Must(p.Apply(l.Ctx))
				Must(l.Reader().CheckedHead(l.Ctx))
				for _, from := range []*store.State{nil, l.States[l.Latest.Tip.Index], l.State()} {
					state, _, err := l.Reader().Restore(l.Ctx, from)
					if err != nil || state.Keys() != len(want) {
						t.Fatalf("it has not restored %d keys: %v", len(want), err)
					}
					kvs := archive.AllKeys(state)
					Must(0, l.Reader().LoadValues(l.Ctx, h.Manifest, kvs))
					for _, kv := range kvs {
						if w := want[string(kv.Key)]; !kv.Equal(w) || !bytes.Equal(kv.Value.Bytes(), w.Value.Bytes()) {
							t.Errorf("got %v, want %v", kv, w)
						}
					}
				}
			})
		})
	}
}

func TestARecoveryWithoutTheHeadKeepsTheSoundWritesAfterAHole(t *testing.T) {
	known.Bug(t, "unshown-N1", "the last write is lost")
	synctest.Test(t, func(t *testing.T) {
		l, a, _ := afterOutage(t)
		a.spoilChunk(2)
		a.restartAndSave()
		Must(0, l.Archive.PutNode(l.Ctx, head.Node{Member: l.Latest.Voters[1], Seen: l.Latest.Mark()}))
		l.Replace(objname.Head, nil)
		Must(Must(planWithout(l, true)).Apply(l.Ctx))
		if state, _, err := l.Reader().Restore(l.Ctx, nil); err != nil || state.Get(l.Records[len(l.Records)-1].Changes[0].Key) == nil {
			t.Error("the last write is lost", err)
		}
	})
}

func TestALaggingNodesLogLeadsOverAHoleInEveryBacklog(t *testing.T) {
	eachHead(t, "it ends inside a chunk", func(t *testing.T, loseHead func(*Leader)) {
		l, a, b := afterOutage(t)
		a.spoilChunk(2)
		b.spoilChunk(1)
		a.restartAndSave()
		b.restartAndSave()
		log, entries := l.SavedLog("b", l.Latest.Tip.Index, nil)
		log.Last, entries = entries[24].Position, entries[:25]
		l.Save(log, entries)
		loseHead(l)
		if p, err := planWithout(l, false); err != nil || p.kept.Last() != l.State().Position() {
			t.Errorf("got %v, %v", p, err)
		}
	})
}

func TestARestartedNodeSavesWhatTheBucketHasLostOfItsBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, a, _ := afterOutage(t)
		end := a.archive.Spilled().Tip
		saveAs := func(process entry.Incarnation) error {
			return a.archive.SaveLog(l.Ctx, head.SavedLog{Node: a.name, Seen: l.Latest.Mark(), Base: end, Last: end, Process: voter + 9, By: process, Sealed: true}, nil)
		}
		err := saveAs(voter)
		chunks := l.Names(objname.ChunksPrefix)
		l.Replace(chunks[len(chunks)-3], nil)
		if _, refusal := planWithout(l, false); err != nil || !errors.Is(refusal, ErrLoss) || !strings.Contains(refusal.Error(), "restart") {
			t.Fatalf("got %v, and %v", err, refusal)
		}
		err = saveAs(voter + 1)
		if p, refusal := planWithout(l, false); errors.Join(err, refusal) != nil || p.kept.Last() != end {
			t.Errorf("after the restart: %v, %v", err, refusal)
		}
	})
}

// A node with a damaged disk must be given up, though its pieces are wanted.
func TestARecoveryDoesNotGoOnWhileANodeThatIsGivenUpIsSavingItsLog(t *testing.T) {
	var saving sync.WaitGroup
	eachRuin(t, map[string]func(*ruin){
		"for an hour": func(r *ruin) {
			r.strand("a", "b", "c")
			saving.Go(func() {
				for serial := range uint64(1200) {
					time.Sleep(3 * time.Second)
					r.record("a", head.Node{Serial: serial})
				}
			})
		},
		"and that holds up its record": func(r *ruin) {
			r.strand("a", "b", "c")
			r.record("a", head.Node{Member: head.Member{Incarnation: voter + 1}, Holds: end(r.log)})
		},
	}, func(r *ruin) {
		defer saving.Wait()
		if _, err := r.survey(Options{GiveUp: []string{"a", "b", "c"}, AssumeStopped: true}); !errors.Is(err, ErrLoss) {
			r.Errorf("got %v", err)
		}
	})
}
