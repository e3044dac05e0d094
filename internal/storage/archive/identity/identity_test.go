package identity_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/bootstrap"
	. "github.com/cairn-kv/cairn/internal/storage/archive/identity"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

const (
	homeURL     = "s3://bucket/prod?endpoint=http://127.0.0.1:9000"
	homeCluster = 7
)

// A home is a bucket with a cluster in it, and one node's record.
type home struct {
	*testing.T
	store    *memory.Bucket
	clock    atomic.Int64
	identity uint64
}

func newHome(t *testing.T) *home { return newHomeAt(t, homeURL) }

func newHomeAt(t *testing.T, url string) *home {
	h := &home{T: t}
	h.store = h.newStore()
	a := openAt(h.store, url)
	_, err := bootstrap.Init(t.Context(), a, head.Head{Cluster: homeCluster, Counter: 1, Lease: time.Second, Released: true, Replicas: 1, Quorum: 1})
	h.check(err)
	h.identity, err = Read(t.Context(), a, homeCluster)
	if h.check(err); h.identity == 0 {
		t.Fatal("a new cluster has no identity")
	}
	h.check(a.PutNode(t.Context(), head.Node{Member: head.Member{Name: "a"}, Identity: h.identity, Seen: head.Mark{Cluster: homeCluster}}))
	return h
}

func (h *home) check(err error) {
	h.Helper()
	if err != nil {
		h.Fatal(err)
	}
}

func (h *home) newStore() *memory.Bucket {
	return memory.New(func() time.Time { return time.UnixMilli(h.clock.Add(1)) })
}

// reached is a bucket at the endpoint of a URL.
type reached struct {
	bucket.Bucket
	url string
}

func (b reached) Endpoint() string {
	_, endpoint, _ := strings.Cut(b.url, "?endpoint=http://")
	return endpoint
}

// amend puts a later head.
func amend(a *archive.Archive, change func(*head.Head)) {
	v := Must(a.CurrentHead(context.Background()))
	v.Counter++
	change(&v.Head)
	Must(a.PutHead(context.Background(), v.Head, v.ETag))
}

func lead(h *head.Head)    { h.Holder, h.Released = head.Member{Name: "a", Incarnation: 1}, false }
func release(h *head.Head) { h.Holder, h.Released = head.Member{Name: "a", Incarnation: 1}, true }

// adopt takes the copy to be whole.
func adopt(a *archive.Archive, o AdoptOptions) (Adoption, error) {
	o.Verify = func() error { return nil }
	return Adopt(context.Background(), a, o)
}

func openAt(b bucket.Bucket, url string) *archive.Archive {
	none := func(context.Context, string) (bucket.Bucket, error) { return nil, bucket.ErrNoBucket }
	return archive.New(reached{b, url}, archive.Options{URL: url, Open: none, Sleep: func(context.Context, time.Duration) error { return nil }})
}

// copyTo copies the objects one by one, but for those with leftOut in their names.
func (h *home) copyTo(to *memory.Bucket, leftOut string) *memory.Bucket {
	objects, err := h.store.List(h.Context(), "")
	h.check(err)
	for _, o := range objects {
		if leftOut == "" || !strings.Contains(o.Name, leftOut) {
			data, _, err := h.store.Get(h.Context(), o.Name)
			h.check(err)
			_, err = to.Put(h.Context(), o.Name, data, bucket.Condition{})
			h.check(err)
		}
	}
	return to
}

func TestABucketIsItselfByAnyEndpointAndAdoptingItChangesNothing(t *testing.T) {
	h := newHome(t)
	for _, url := range []string{homeURL, "s3://bucket/prod/", "s3://bucket/prod?endpoint=http://localhost:1&region=r"} {
		a := openAt(h.store, url)
		done, err := adopt(a, AdoptOptions{})
		h.check(err)
		if id, err := Read(t.Context(), a, homeCluster); done.Adopted || err != nil || id != h.identity {
			t.Errorf("%s: adopted %v, identity %x, %v", url, done.Adopted, id, err)
		}
	}
}

func TestACopyIsRefusedUntilItIsAdoptedAndThenHasAnotherIdentity(t *testing.T) {
	h := newHome(t)
	damaged := h.store.Clone()
	_, err := damaged.Put(t.Context(), IdentityName(homeCluster), []byte("rot"), bucket.Condition{})
	h.check(err)
	for name, a := range map[string]*archive.Archive{
		"another prefix, with the times kept": openAt(h.store.Clone(), "s3://bucket/drill"),
		"another bucket, with the times kept": openAt(h.store.Clone(), "s3://replica/prod"),
		"another kind of store":               openAt(h.store.Clone(), "gs://bucket/prod"),
		"the same URL at another store":       openAt(h.copyTo(h.newStore(), ""), homeURL),
		"put back in place":                   openAt(h.copyTo(h.store.Clone(), ""), homeURL),
		"without its identity":                openAt(h.copyTo(h.newStore(), objname.IdentityPrefix), homeURL),
		"without its anchor":                  openAt(h.copyTo(h.newStore(), "anchor"), homeURL),
		"with a damaged identity":             openAt(damaged, homeURL),
	} {
		if _, err := Ensure(t.Context(), a, homeCluster); !errors.Is(err, ErrCopy) {
			t.Errorf("%s: got %v", name, err)
		}
		done, err := adopt(a, AdoptOptions{AssumeNoOriginal: true})
		h.check(err)
		if id, err := Read(t.Context(), a, homeCluster); !done.Adopted || err != nil || id == h.identity || id == 0 {
			t.Errorf("%s: adopted %v, identity %x, %v", name, done.Adopted, id, err)
		}
	}
}

func TestACopyThatWasCutOffAfterItsHeadIsRefused(t *testing.T) {
	h := newHome(t)
	amend(openAt(h.store, homeURL), release)
	unfinished := h.newStore()
	data, _, err := h.store.Get(t.Context(), objname.Head)
	h.check(err)
	Must(unfinished.Put(t.Context(), objname.Head, data, bucket.Condition{}))
	if _, err := Ensure(t.Context(), openAt(unfinished, besideURL), homeCluster); !errors.Is(err, ErrCopy) {
		t.Error(err)
	}
}

// repeatedPuts sends each put twice, as a network does that loses the first answer.
// A ledger's writer starts again until it has heard of a success, so there it is every other put.
type repeatedPuts struct {
	bucket.Bucket
	ledgerPuts atomic.Int64
}

func (b *repeatedPuts) Put(ctx context.Context, name string, data []byte, cond bucket.Condition) (string, error) {
	if name != objname.Ledger || b.ledgerPuts.Add(1)%2 == 1 {
		_, _ = b.Bucket.Put(ctx, name, data, cond)
	}
	return b.Bucket.Put(ctx, name, data, cond)
}

func TestNodesThatRaceToGiveAClusterItsIdentityAgreeThoughPutsAreRepeated(t *testing.T) {
	h := newHome(t)
	for range 50 {
		store := h.newStore()
		var ids [4]uint64
		var failures [4]error
		var nodes sync.WaitGroup
		for i := range ids {
			nodes.Go(func() {
				ids[i], failures[i] = Ensure(t.Context(), openAt(&repeatedPuts{Bucket: store}, homeURL), homeCluster)
			})
		}
		nodes.Wait()
		h.check(errors.Join(failures[:]...))
		if objects, _ := store.List(t.Context(), objname.IdentityPrefix); ids[0] == 0 || ids != [4]uint64{ids[0], ids[0], ids[0], ids[0]} || len(objects) != 2 {
			t.Fatalf("they have %x, and left %v", ids, objects)
		}
	}
}

func TestABucketIsNotAdoptedWhileItsHeadMovesOrIsRolledBack(t *testing.T) {
	h := newHome(t)
	a := openAt(h.copyTo(h.store, ""), homeURL)
	amend(a, lead)
	v, err := a.CurrentHead(t.Context())
	h.check(err)
	write := func(ctx context.Context, _ time.Duration) error {
		v.Counter++
		_, err := a.PutHead(ctx, v.Head, v.ETag)
		return err
	}
	a = Reopen(a, func(o *archive.Options) { o.Sleep = write })
	if _, err := adopt(a, AdoptOptions{}); !errors.Is(err, ErrRunning) {
		t.Errorf("while it moves: %v", err)
	}
	v.Counter++
	h.check(a.PutNode(t.Context(), head.Node{Member: head.Member{Name: "a"}, Seen: v.Mark()}))
	if _, err := adopt(a, AdoptOptions{}); !errors.Is(err, head.RolledBack) {
		t.Errorf("rolled back: %v", err)
	}
	if _, err := Read(t.Context(), a, homeCluster); !errors.Is(err, ErrCopy) {
		t.Errorf("afterwards: %v", err)
	}
}

// wholeSeconds is an endpoint that lists times without their fractions.
type wholeSeconds struct{ bucket.Bucket }

func (b wholeSeconds) List(ctx context.Context, prefix string) ([]bucket.Object, error) {
	objects, err := b.Bucket.List(ctx, prefix)
	for i := range objects {
		objects[i].Modified = objects[i].Modified.Truncate(time.Second)
	}
	return objects, err
}

func TestABucketIsItselfThoughOneEndpointListsWholeSeconds(t *testing.T) {
	for first := range 2 {
		h := &home{T: t}
		h.store = h.newStore()
		endpoints := []bucket.Bucket{h.store, wholeSeconds{h.store}}
		made, err := Ensure(t.Context(), openAt(endpoints[first], homeURL), homeCluster)
		h.check(err)
		if id, err := Read(t.Context(), openAt(endpoints[1-first], homeURL), homeCluster); err != nil || id != made {
			t.Errorf("made at endpoint %d, and read at the other: %v", first, err)
		}
		h.clock.Add(1000)
		if _, err := Read(t.Context(), openAt(wholeSeconds{h.copyTo(h.newStore(), "")}, homeURL), homeCluster); !errors.Is(err, ErrCopy) {
			t.Errorf("a copy from the next second: %v", err)
		}
	}
}

func TestADirectoryIsItselfThroughALink(t *testing.T) {
	dir, link, other := t.TempDir(), filepath.Join(t.TempDir(), "link"), t.TempDir()
	Must(0, os.Symlink(dir, link))
	for paths, want := range map[[2]string]error{
		{dir, link}: nil, {link, dir}: nil,
		{dir, other}: ErrCopy, {other, link}: ErrCopy, {dir + "/gone", other + "/gone"}: ErrCopy,
	} {
		store := memory.New(time.Now)
		Must(Ensure(t.Context(), openAt(store, "file://"+paths[0]), homeCluster))
		a := openAt(store, "file://"+paths[1])
		_, forBackup := Lineage(t.Context(), a, homeCluster)
		if err := Vouch(t.Context(), a, homeCluster); !errors.Is(err, want) || !errors.Is(forBackup, want) {
			t.Errorf("%v: got %v and %v, and not %v", paths, err, forBackup, want)
		}
		if _, err := Admit(t.Context(), a, &head.Head{Cluster: homeCluster}, Disk{}, nil); !errors.Is(err, ErrCopy) {
			t.Errorf("%v: a node, whose link could be turned as it runs, got %v", paths, err)
		}
	}
}

func TestTurningALinkMakesNoOtherPathTheHome(t *testing.T) {
	copied, link, store := t.TempDir(), filepath.Join(t.TempDir(), "link"), memory.New(time.Now)
	Must(0, os.Symlink(t.TempDir(), link))
	Must(Ensure(t.Context(), openAt(store, "file://"+link), homeCluster))
	Must(0, errors.Join(os.Remove(link), os.Symlink(copied, link)))
	if _, err := Read(t.Context(), openAt(store, "file://"+copied), homeCluster); !errors.Is(err, ErrCopy) {
		t.Errorf("got %v", err)
	}
}
