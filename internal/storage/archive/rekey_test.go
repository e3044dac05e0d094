package archive_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/crypt/crypttest"
	"github.com/cairn-kv/cairn/internal/format/head"
	. "github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/archive/rebuild"
)

// newEncryptedLeader has written some history under the key "old", and also has "new".
func newEncryptedLeader(t *testing.T) *Leader {
	o := Small
	o.Keys = crypttest.Ring(t, "old", "new")
	l := NewLeader(t, o, Policy{SnapshotChunks: 5, IndexChunks: 3})
	l.Latest.Encryption = o.Keys.Needed()
	l.PutHead()
	l.Run(12, 8)
	return l
}

// nameKeys puts a head that names them, and has the leader follow it.
func nameKeys(l *Leader, names ...string) {
	l.Latest.Encryption = nil
	for _, name := range names {
		l.Latest.Encryption = append(l.Latest.Encryption, crypttest.Ring(l.T, name).Current())
	}
	l.PutHead()
	Must(l.Archive.ReadHead(l.Ctx))
}

func TestAfterRekeyTheNewKeyAloneReadsAllOfTheHistory(t *testing.T) {
	l := newEncryptedLeader(t)
	l.WantReadable()
	l.Inline = true
	l.Write()
	l.Flush()
	saved := head.SavedLog{Node: "a", Seen: l.Latest.Mark(), Base: l.Latest.Tip, Last: l.Latest.Tip, Chunks: l.Latest.Chunks}
	Must(0, l.Archive.SaveLog(l.Ctx, saved, nil))

	nameKeys(l, "new", "old")
	if err := l.Archive.Rekey(l.Ctx, l.Latest.Head); !errors.Is(err, ErrOldKeyInUse) {
		t.Fatalf("with an old chunk inside the head: %v", err)
	}
	l.Inline = false
	l.Run(4, 8)
	rebuilt := New(l.Bucket, Options{Keys: crypttest.Ring(t, "unused", "new", "old")})
	if found := Must(rebuilt.FindKeys(l.Ctx, l.Latest.Cluster, head.Manifest{})); !slices.Equal(found, l.Latest.Encryption) {
		t.Errorf("without the head the keys are %v, and not %v", found, l.Latest.Encryption)
	}
	Must(0, l.Archive.Rekey(l.Ctx, l.Latest.Head))
	nameKeys(l, "new")
	Must(0, l.Archive.UploadInline(l.Ctx, saved.Chunks)) // which was packed under the old key

	l.Opts.Keys = crypttest.Ring(t, "new")
	l.Archive = l.Reader()
	l.WantReadable()
	l.WantRestorable(nil)
	for _, o := range Must(l.Archive.ListEncrypted(l.Ctx, l.Latest.Cluster)) {
		data := l.Contents(o.Name)
		if IsDescription(o) {
			data = []byte(Must(head.DecodeSavedLog(data)).Chunks[len(saved.Chunks)-1].Inline)
		}
		if crypt.IDOf(data[SectionHeaderBytes:]) != l.Opts.Keys.Current() {
			t.Errorf("%s has the old key", o.Name)
		}
	}
}

func TestRekeyWaitsForAnUploadAndBringsBackNothingThatWasDeleted(t *testing.T) {
	l := newEncryptedLeader(t)
	name := l.Names(objname.ChunksPrefix)[0]
	data, began, land, done := l.Contents(name), make(chan bool), make(chan bool), make(chan error)
	l.Bucket.Intercept(func(_, object string) error {
		if object == name {
			close(began)
			<-land
		}
		return nil
	})
	go func() { done <- l.Archive.PutOnce(l.Ctx, name, data) }()
	<-began
	nameKeys(l, "new", "old")
	l.Bucket.Intercept(func(verb, object string) error {
		if verb == "put" && object == name {
			l.Replace(name, nil)
		}
		return nil
	})
	if err := l.Archive.Rekey(l.Ctx, l.Latest.Head); !errors.Is(err, ErrOldKeyInUse) {
		t.Errorf("with an old upload in flight: %v", err)
	}
	close(land)
	Must(0, errors.Join(<-done, l.Archive.Rekey(l.Ctx, l.Latest.Head)))
	if slices.Contains(l.Names(objname.ChunksPrefix), name) {
		t.Error("the object is back")
	}
}

func TestAWrongKeyIsNotDamageAndDamageIsNotAWrongKey(t *testing.T) {
	l := newEncryptedLeader(t)
	c := Must(l.Archive.AllChunks(l.Ctx, l.Latest.Manifest))[0]
	for want, keys := range map[error]*crypt.Ring{crypt.ErrNoKey: nil, crypt.ErrWrongKey: crypttest.Ring(t, "other")} {
		a := New(l.Bucket, Options{Keys: keys, Damaged: func(name string) { t.Errorf("%s was taken to be damaged", name) }})
		_, ofHead := a.ReadHead(l.Ctx)
		if _, err := a.DownloadChunk(l.Ctx, c, nil); !errors.Is(ofHead, want) || !errors.Is(err, want) || IsDamage(err) {
			t.Errorf("got %v and %v, and not %v", ofHead, err, want)
		}
	}
	for offset := range int64(SectionHeaderBytes + crypt.IDBytes + 2) {
		sound := slices.Clone(l.Contents(objname.Chunk(c)))
		l.FlipByte(objname.Chunk(c), offset)
		if _, err := l.Reader().DownloadChunk(l.Ctx, c, nil); !IsDamage(err) {
			t.Errorf("with byte %d changed: %v", offset, err)
		}
		l.Replace(objname.Chunk(c), sound)
	}
	if _, err := SplitSections(l.Opts.Keys, "name", 0, AppendSection(nil, nil, "name", nil)); !errors.Is(err, crypt.ErrNotEncrypted) {
		t.Errorf("a section that anyone could have made: %v", err)
	}
}

// A garbler spoils the first get of each object.
type garbler struct {
	bucket.Bucket
	garble func([]byte) []byte
	got    sync.Map
}

func (g *garbler) Get(ctx context.Context, name string) ([]byte, string, error) {
	data, etag, err := g.Bucket.Get(ctx, name)
	if _, again := g.got.LoadOrStore(name, true); err == nil && !again {
		data = g.garble(slices.Clone(data))
	}
	return data, etag, err
}

func TestRekeyStoresNothingThatWasDamagedOnItsWayFromTheBucket(t *testing.T) {
	for name, garble := range map[string]func([]byte) []byte{
		"in the middle": func(b []byte) []byte { b[len(b)/2]++; return b },
		"at the end":    func(b []byte) []byte { b[len(b)-1]++; return b },
		"cut short":     func(b []byte) []byte { return b[:len(b)-TrailerBytes] },
	} {
		t.Run(name, func(t *testing.T) {
			l := newEncryptedLeader(t)
			nameKeys(l, "new", "old")
			l.Archive.SetBucket(&garbler{Bucket: l.Bucket, garble: garble})
			Must(0, l.Archive.Rekey(l.Ctx, l.Latest.Head))
			l.Opts.Keys = crypttest.Ring(t, "new")
			l.Archive = l.Reader()
			nameKeys(l, "new")
			l.WantSound()
		})
	}
}

func TestRekeyReachesTheSectionsBehindADamagedOne(t *testing.T) {
	l := newEncryptedLeader(t)
	c := Must(l.Archive.AllChunks(l.Ctx, l.Latest.Manifest))[0]
	name := objname.Chunk(c)
	l.FlipByte(name, 3) // in the first one's length
	nameKeys(l, "new", "old")
	Must(0, l.Archive.Rekey(l.Ctx, l.Latest.Head))
	if _, err := SplitSections(crypttest.Ring(t, "new"), name, c.Footer, l.Contents(name)[c.Footer:c.Bytes-TrailerBytes]); err != nil {
		t.Error(err)
	}
}

// A delayer fails each put, and keeps it for land.
type delayer struct {
	bucket.Bucket
	land func()
}

func (d *delayer) Put(ctx context.Context, name string, data []byte, condition bucket.Condition) (string, error) {
	d.land = func() { _, _ = d.Bucket.Put(ctx, name, data, condition) }
	return "", ErrFlaky
}

func TestAPutThatLandsAfterAChangeOfTheKeyLeavesNoNamedObjectUnderTheOldOne(t *testing.T) {
	for _, repeated := range []string{"before the change", "after it has landed", "as a part of a draft"} {
		l := newEncryptedLeader(t)
		name := objname.Chunk(Must(l.Archive.AllChunks(l.Ctx, l.Latest.Manifest))[0])
		data, late := l.Contents(name), &delayer{Bucket: l.Bucket}
		l.Replace(name, nil)
		if err := New(late, l.Opts).PutOnce(l.Ctx, name, data); !errors.Is(err, ErrFlaky) {
			t.Fatal(err)
		}
		if repeated == "before the change" {
			Must(0, l.Archive.PutOnce(l.Ctx, name, data))
		}
		nameKeys(l, "new", "old")
		Must(0, l.Archive.Rekey(l.Ctx, l.Latest.Head))
		nameKeys(l, "new")
		switch late.land(); repeated {
		case "after it has landed":
			Must(0, l.Archive.PutOnce(l.Ctx, name, data))
		case "as a part of a draft":
			if err := l.Archive.PutIfAbsent(l.Ctx, name, data); !errors.Is(err, bucket.ErrConditionFailed) {
				t.Fatal(err)
			}
		}
		if crypt.IDOf(l.Contents(name)[SectionHeaderBytes:]) != l.Latest.Encryption[0] {
			t.Errorf("if it is repeated %s, the object has the old key", repeated)
		}
	}
}

func TestACopyFromBeforeAChangeOfTheKeyDoesNotReplaceOneFromAfter(t *testing.T) {
	l := newEncryptedLeader(t)
	name := l.Names(objname.ChunksPrefix)[0]
	data, overtaken := l.Contents(name), false
	l.Bucket.Intercept(func(_, object string) error {
		if object == name && !overtaken {
			overtaken = true
			nameKeys(l, "new", "old")
			Must(0, l.Archive.PutOnce(l.Ctx, name, data))
		}
		return nil
	})
	Must(0, l.Archive.Retry(l.Ctx, func() error { return l.Archive.PutOnce(l.Ctx, name, data) }))
	if crypt.IDOf(l.Contents(name)[SectionHeaderBytes:]) != l.Latest.Encryption[0] {
		t.Error("the object has the old key")
	}
}

func TestRekeyReachesWhatAnInterruptedRestoreLeft(t *testing.T) {
	l := newEncryptedLeader(t)
	left := NewLeaderOf(t, l.Latest.Cluster+1, l.Opts, Policy{SnapshotChunks: 2})
	left.Run(4, 8)
	l.CopyObjectsOf(left)
	nameKeys(l, "new", "old")
	Must(0, l.Archive.Rekey(l.Ctx, l.Latest.Head))
	objects := Must(l.Archive.ListEncrypted(l.Ctx, left.Latest.Cluster))
	if len(objects) == 0 || slices.ContainsFunc(objects, func(o bucket.Object) bool {
		return crypt.IDOf(l.Contents(o.Name)[SectionHeaderBytes:]) != l.Latest.Encryption[0]
	}) {
		t.Errorf("some of its %d objects have the old key", len(objects))
	}
}

func TestRekeyStopsOnceTheOldKeyFileIsPutBack(t *testing.T) {
	l := newEncryptedLeader(t)
	nameKeys(l, "new", "old")
	path, o := crypttest.File(t, "new", "old"), l.Opts
	o.Keys, o.Parallelism = Must(crypt.Load(path)), 1
	a, puts := New(l.Bucket, o), 0
	Must(a.ReadHead(l.Ctx))
	l.Bucket.Intercept(func(verb, _ string) error {
		if verb == "put" {
			puts++
			crypttest.Write(t, path, "old")
			_ = o.Keys.Reload()
		}
		return nil
	})
	if err := a.Rekey(l.Ctx, l.Latest.Head); err == nil || puts != 1 {
		t.Errorf("it rewrote %d objects, and ended with %v", puts, err)
	}
}

func TestARecoveryDoesWithoutTheKeyOfAnOrphanThatLandedLate(t *testing.T) {
	l := newEncryptedLeader(t)
	deposed := l.CopyBucket()
	deposed.Run(1, 3)
	orphan := objname.Chunk(deposed.Latest.Chunks[len(deposed.Latest.Chunks)-1])
	l.TakeOver()
	nameKeys(l, "new", "old")
	l.Run(3, 8)
	Must(0, l.Archive.Rekey(l.Ctx, l.Latest.Head))
	nameKeys(l, "new")
	l.Replace(orphan, deposed.Contents(orphan))
	Must(0, l.Archive.SaveLog(l.Ctx, head.SavedLog{Node: "a", Seen: l.Latest.Mark(), Base: l.Latest.Tip, Last: l.Latest.Tip}, nil))
	l.Replace(objname.Head, nil)
	l.Opts.Keys = crypttest.Ring(t, "new")
	if _, err := rebuild.FindSurvivors(l.Ctx, l.Reader(), l.Latest.Cluster, head.Version{}); err != nil {
		t.Error(err)
	}
}

func TestARecoveryAsksForTheKeyOfEveryChunkThatNoOtherReplaces(t *testing.T) {
	for _, given := range []string{"old", "new"} {
		l := newEncryptedLeader(t)
		l.Run(1, 3)
		l.TakeOver()
		nameKeys(l, "new", "old")
		l.Run(3, 8)
		var listed []Listed
		for _, o := range Must(l.Bucket.List(l.Ctx, objname.ChunksPrefix)) {
			listed = append(listed, Listed{Object: o})
		}
		l.Opts.Keys = crypttest.Ring(t, given)
		if _, _, err := l.Reader().DescribeChunksButOrphans(l.Ctx, listed); !errors.Is(err, crypt.ErrWrongKey) {
			t.Errorf("with only the %s key: %v", given, err)
		}
	}
}

func TestARecoveryInTheMiddleOfARewriteKeepsTheNewKeyFirst(t *testing.T) {
	l := newEncryptedLeader(t)
	l.Write()
	l.Flush()
	nameKeys(l, "new", "old")
	l.Now = l.Now.Add(time.Minute)
	rewritten := l.CopyBucket()
	Must(0, rewritten.Archive.Rekey(l.Ctx, l.Latest.Head))
	oldest := Must(l.Bucket.List(l.Ctx, objname.ChunksPrefix))[0].Name
	l.Replace(oldest, rewritten.Contents(oldest))
	rebuilt := New(l.Bucket, Options{Keys: crypttest.Ring(t, "new", "old")})
	if found := Must(rebuilt.FindKeys(l.Ctx, l.Latest.Cluster, head.Manifest{})); !slices.Equal(found, l.Latest.Encryption) {
		t.Errorf("the keys are %v, and not %v", found, l.Latest.Encryption)
	}
}

func TestARecoveryKeepsTheNewKeyFirstThoughAnOldChunkWasPutBack(t *testing.T) {
	l := newEncryptedLeader(t)
	l.Write()
	l.Flush()
	before := l.CopyBucket()
	nameKeys(l, "new", "old")
	Must(0, l.Archive.Rekey(l.Ctx, l.Latest.Head))
	l.Now = l.Now.Add(time.Minute)
	oldest := Must(l.Bucket.List(l.Ctx, objname.ChunksPrefix))[0].Name
	l.Replace(oldest, before.Contents(oldest))
	rebuilt := New(l.Bucket, Options{Keys: crypttest.Ring(t, "new", "old")})
	if found := Must(rebuilt.FindKeys(l.Ctx, l.Latest.Cluster, head.Manifest{})); found[0] != l.Latest.Encryption[0] {
		t.Errorf("the first key is %v, and not %v", found[0], l.Latest.Encryption[0])
	}
}

func TestARecoveryGoesOnWithAChangeOfKeyOnlyIfSomeNodeHadBegunIt(t *testing.T) {
	for _, named := range [][]string{{"old"}, {"new", "old"}} {
		l := newEncryptedLeader(t)
		nameKeys(l, named...)
		Must(0, l.Archive.PutNode(l.Ctx, l.Opts.Keys.Sign(head.Node{Member: head.Member{Name: "a"}, Seen: l.Latest.Mark()})))
		rebuilt := New(l.Bucket, Options{Keys: crypttest.Ring(t, "new", "old")})
		if found := Must(rebuilt.FindKeys(l.Ctx, l.Latest.Cluster, head.Manifest{})); !slices.Equal(found, l.Latest.Encryption) {
			t.Errorf("under %v the keys are %v, and not %v", named, found, l.Latest.Encryption)
		}
	}
}

func TestARecoveryAsksForTheKeyOfABranchThatARollbackHasCutOff(t *testing.T) {
	recoverWithoutTheKeyOfABranch(t, false)
}

func TestARecoveryAsksForTheKeyOfABranchThoughACopyHasGivenItANewTime(t *testing.T) {
	recoverWithoutTheKeyOfABranch(t, true)
}

func recoverWithoutTheKeyOfABranch(t *testing.T, copiedLast bool) {
	l := newEncryptedLeader(t)
	second := l.CopyBucket()
	second.Opts.Keys = crypttest.Ring(t, "old")
	second.Archive = second.Reader()
	nameKeys(l, "new", "old")
	l.Write()
	l.Flush()
	second.TakeOver()
	second.Write()
	second.Flush()
	l.Now = l.Now.Add(time.Minute)
	later := objname.Chunk(second.Latest.Chunks[len(second.Latest.Chunks)-1])
	l.Replace(later, second.Contents(later))
	if cutOff := objname.Chunk(l.Latest.Chunks[len(l.Latest.Chunks)-1]); copiedLast {
		l.Replace(cutOff, l.Contents(cutOff))
	}
	l.Replace(objname.Head, nil)
	l.Opts.Keys = crypttest.Ring(t, "old")
	if _, err := rebuild.FindSurvivors(l.Ctx, l.Reader(), l.Latest.Cluster, head.Version{}); !errors.Is(err, crypt.ErrWrongKey) {
		t.Errorf("got %v", err)
	}
}

func TestARecoveryDoesWithoutTheKeyOfASnapshotThatLandedLate(t *testing.T) {
	l := newEncryptedLeader(t)
	l.Run(10, 8)
	deposed := l.CopyBucket()
	late := objname.SnapshotObjects(deposed.Latest.Snapshots[len(deposed.Latest.Snapshots)-1])
	for _, index := range Must(deposed.Bucket.List(l.Ctx, objname.IndexesPrefix)) {
		late = append(late, index.Name)
	}
	l.TakeOver()
	nameKeys(l, "new", "old")
	l.Run(20, 8)
	Must(0, l.Archive.Rekey(l.Ctx, l.Latest.Head))
	nameKeys(l, "new")
	for _, name := range late {
		l.Replace(name, deposed.Contents(name))
	}
	l.Replace(objname.Head, nil)
	running := l.Archive
	l.Opts.Keys = crypttest.Ring(t, "new")
	if _, err := rebuild.FindSurvivors(l.Ctx, l.Reader(), l.Latest.Cluster, head.Version{}); !errors.Is(err, rebuild.ErrUnread) {
		t.Error("though nothing says that the key was retired, it ends with", err)
	}
	Must(0, running.SaveLog(l.Ctx, head.SavedLog{Node: "a", Seen: l.Latest.Mark(), Base: l.Latest.Tip, Last: l.Latest.Tip}, nil))
	_, err := rebuild.FindSurvivors(l.Ctx, l.Reader(), l.Latest.Cluster, head.Version{})
	if errors.Is(err, crypt.ErrWrongKey) {
		t.Fatal("the recovery asks for the retired key:", err)
	}
	Must(0, err)
}

func TestARecoveryNeedsTheKeyOfASnapshotThatLiesBeyondAllElse(t *testing.T) {
	l := newEncryptedLeader(t)
	further := l.CopyBucket()
	further.Run(20, 8)
	l.TakeOver()
	nameKeys(l, "new", "old")
	l.Run(3, 8)
	Must(0, l.Archive.Rekey(l.Ctx, l.Latest.Head))
	nameKeys(l, "new")
	for _, name := range objname.SnapshotObjects(further.Latest.Snapshots[len(further.Latest.Snapshots)-1]) {
		l.Replace(name, further.Contents(name))
	}
	Must(0, l.Archive.SaveLog(l.Ctx, head.SavedLog{Node: "a", Seen: l.Latest.Mark(), Base: l.Latest.Tip, Last: l.Latest.Tip}, nil))
	l.Replace(objname.Head, nil)
	l.Opts.Keys = crypttest.Ring(t, "new")
	if _, err := rebuild.FindSurvivors(l.Ctx, l.Reader(), l.Latest.Cluster, head.Version{}); !errors.Is(err, crypt.ErrWrongKey) || errors.Is(err, rebuild.ErrUnread) {
		t.Error("it ends with", err)
	}
}
