package recovery

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/known"
)

// startBehindAName starts three nodes whose endpoint leads wherever leadTo last said.
func startBehindAName(t *testing.T, flags ...string) (s *lossScene, leadTo func(*lossScene)) {
	t.Parallel()
	var store atomic.Pointer[lossScene]
	front := httptest.NewServer(&httputil.ReverseProxy{ErrorLog: log.New(io.Discard, "", 0), Rewrite: func(r *httputil.ProxyRequest) {
		to := store.Load()
		r.Out.URL.Scheme, r.Out.URL.Host = "http", strings.TrimPrefix(to.EmulatorURL(), "http://")
		if strings.HasSuffix(r.Out.URL.Path, "/head") {
			time.Sleep(to.headDelay)
		}
	}})
	t.Cleanup(front.Close)
	s = newLossScene(t, cluster.Config{EmulatorFlags: quickBucket, Flags: append(flags, "--bucket", "s3://cairn/"+cluster.Prefix+"?endpoint="+front.URL)})
	store.Store(s)
	for range 3 {
		_, err := s.AddNode()
		s.must(err)
	}
	s.must(s.AwaitReady(s.ctx))
	return s, store.Store
}

// cloneInto gives another store s's objects, with their names and times.
func (s *lossScene) cloneInto(clone *lossScene, leftOut ...string) {
	objects, _ := filepath.Glob(s.ObjectPath("") + "*")
	for _, prefix := range leftOut {
		objects = slices.DeleteFunc(objects, func(object string) bool { return strings.HasPrefix(object, s.ObjectPath(prefix)) })
	}
	for _, object := range objects {
		draft := filepath.Join(clone.LogDir(), "draft")
		if os.Link(object, draft) == nil { // it may have been deleted since
			s.must(os.Rename(draft, filepath.Join(filepath.Dir(clone.ObjectPath("head")), filepath.Base(object))))
			s.must(os.RemoveAll(draft)) // which stays if both are one file
		}
	}
}

func (s *scene) awaitMention(n *cluster.Node, text string) {
	s.t.Helper()
	s.must(cluster.Await(s.ctx, n.Name+" to say: "+text, func(context.Context) error { return mustMention(n.Log(), text) }))
}

func TestARunningNodeKeepsABacklogThatTheHeadOfACopyHasPassed(t *testing.T) {
	t.Parallel()
	for kind, complaint := range map[string]string{"adopted": "leads to a copy", "recovered": "leads to a copy", "recovered by the same URL": "leads to a copy", "cloned": "leads to a clone"} {
		t.Run(kind, func(t *testing.T) {
			s := visitACopy(t, kind, complaint)
			if kind == "cloned" { // the next test does without that
				s.killAll()
				s.startAll()
			}
			s.must(s.AwaitReady(s.ctx))
			s.requireAllKept()
		})
	}
}

func TestNodesThatHaveMetACloneGoOnAtHomeWithoutARestart(t *testing.T) {
	known.SlowBug(t, "copies-7", "rolled back")
	s := visitACopy(t, "cloned", "leads to a clone")
	s.must(s.AwaitReady(s.ctx))
	s.requireAllKept()
}

// The nodes read the clone's records, and reach its leader, before they have seen its head.
func TestARunningNodeDoesNotFollowTheLeaderOfAClone(t *testing.T) {
	s := visitACopy(t, clonedWithASlowHead, "leads to a clone")
	s.killAll()
	s.startAll()
	s.must(s.AwaitReady(s.ctx))
	s.requireAllKept()
}

func TestNodesWhoseBucketHasAllTheirWritesRefuseACloneThatLacksSome(t *testing.T) {
	s := visitACopy(t, clonedBeforeAFlush, "leads to a clone")
	s.killAll()
	s.startAll()
	s.must(s.AwaitReady(s.ctx))
	s.requireAllKept()
}

const (
	clonedBeforeAFlush    = "cloned, before writes that have all reached the bucket"
	clonedWithASlowHead   = "cloned, with a slow head"
	clonedWithoutHistory  = "cloned, and keeps hardly any history"
	adoptedInAnOutage     = "recovered by the same URL in an outage"
	adoptedInAQuietOutage = adoptedInAnOutage + " with no writes"
)

func TestRunningNodesRefuseACopyThatWasAdoptedAtTheirURLDuringAnOutage(t *testing.T) {
	s := visitACopy(t, adoptedInAnOutage, "leads to a copy")
	s.must(s.AwaitReady(s.ctx))
	s.requireAllKept()
}

func TestNodesWhoseBucketHasAllTheirWritesRefuseACopyThatWasAdoptedAtTheirURL(t *testing.T) {
	visitACopy(t, adoptedInAQuietOutage, "leads to a copy")
}

// The nodes cannot tell such a clone from their own bucket after a long absence.
func TestARecoveryKeepsTheBacklogOfNodesThatHaveFollowedAClone(t *testing.T) {
	t.Parallel()
	for _, killed := range []bool{false, true} {
		t.Run(fmt.Sprint("killed there: ", killed), func(t *testing.T) {
			s, goHome := leadToACopy(t, clonedWithoutHistory)
			for _, n := range s.Nodes() {
				s.awaitMention(n, "set aside the backlog")
				s.must(n.AwaitReady(s.ctx))
			}
			if killed {
				s.killAll()
			}
			goHome()
			for _, n := range s.Nodes() {
				if killed {
					s.must(n.Start())
					n.MayExit()
				}
				s.awaitMention(n, "entries that this node had set aside")
			}
			gone := "stranger"
			if killed {
				gone = strings.Join(names(s.Nodes()), ",")
				for _, n := range s.Nodes() {
					_ = n.AwaitExit(s.ctx) // they refuse their own bucket
					s.must(n.WipeDisk())
				}
			}
			said, err := s.cairn("yes\n", "recover", "--accept-loss", "--give-up", gone, assumeStopped)
			if strings.Contains(said, `has no node "stranger"`) { // one of the nodes has replaced it at the clone
				_, err = s.cairn("yes\n", "recover", "--accept-loss")
			}
			s.must(err)
			if killed {
				s.startAll()
			}
			s.requireAllKept()
		})
	}
}

func TestNodesThatMeetACloneWithoutHistoryAnswerNoReadThatLacksTheirWrites(t *testing.T) {
	known.SlowBug(t, "unshown-N12", "was confirmed at revision")
	s, _ := leadToACopy(t, clonedWithoutHistory)
	for _, n := range s.Nodes() {
		s.must(cluster.Await(s.ctx, n.Name+" to judge the clone", func(context.Context) error {
			if strings.Contains(n.Log(), "leader=stranger") {
				return nil
			}
			return mustMention(n.Log(), "leads to a clone")
		}))
	}
	if !strings.Contains(s.Nodes()[0].Log(), "leads to a clone") {
		s.requireAllKept()
	}
}

// visitACopy leads a cluster that has a backlog to a copy that has got further, and then home.
func visitACopy(t *testing.T, kind, complaint string) *lossScene {
	s, goHome := leadToACopy(t, kind)
	for _, n := range s.Nodes() {
		s.must(cluster.Await(s.ctx, n.Name+" to refuse the copy", func(context.Context) error {
			if strings.Contains(n.Log(), "starting over") {
				t.Fatal(n.Name, "has given up its own bucket for the copy")
			}
			if strings.Contains(n.Log(), "leader=stranger") {
				t.Fatal(n.Name, "has followed the copy's leader")
			}
			return mustMention(n.Log(), complaint)
		}))
	}
	goHome()
	return s
}

func leadToACopy(t *testing.T, kind string) (_ *lossScene, goHome func()) {
	s, leadTo := startBehindAName(t, "--backlog-bytes", "200000", "--recent-bytes", "50000")
	s.writeSome("early")
	if kind == clonedWithoutHistory { // none is dropped before that
		_, err := s.AwaitHead(s.ctx, "the settings", func(h head.Head) bool { return h.Keep.OutageLease > 0 })
		s.must(err)
	}
	for _, n := range s.Nodes() {
		s.must(n.Stop(s.ctx))
	}
	onCopy := newLossScene(t, cluster.Config{Replicas: 1, NoInit: true, EmulatorFlags: quickBucket})
	s.cloneInto(onCopy)
	open := func() {
		if strings.HasPrefix(kind, "cloned") {
			onCopy.setEndpoints() // which lets a node start, as it would by the very same URL
			return
		}
		s.must(onCopy.Adopt(s.ctx, onCopy.BucketURL()))
		if strings.Contains(kind, "by the same URL") {
			onCopy.setEndpoints(s, onCopy)
		}
		if strings.Contains(kind, "recovered") {
			onCopy.replaceHead(nil)
			onCopy.recover()
		}
	}
	inAnOutage := strings.HasPrefix(kind, adoptedInAnOutage)
	if !inAnOutage {
		open()
	}
	s.startAll()
	if kind == clonedBeforeAFlush {
		s.must(s.AwaitReady(s.ctx))
		revision := s.put(s.Nodes()[0], "flushed", "")
		s.confirmed["flushed"] = revision
		_, err := s.AwaitHead(s.ctx, "the write to reach the bucket", func(h head.Head) bool { return int64(h.Tip.Revision) >= revision })
		s.must(err)
	}
	reconnect := s.cutFromBucket()
	if inAnOutage {
		open()
	}
	if kind != adoptedInAQuietOutage && kind != clonedBeforeAFlush {
		for _, key := range s.putUntilSpilled(s.Nodes()[0], "spilled") {
			s.confirmed[key+"/again"] = s.put(s.Nodes()[0], key+"/again", "")
		}
	}
	last, err := s.Head(s.ctx)
	s.must(err)

	stranger, err := onCopy.AddNode("--name", "stranger")
	s.must(err)
	s.must(stranger.AwaitReady(s.ctx))
	for h, _ := onCopy.Head(s.ctx); h.Epoch <= last.Epoch; h, _ = onCopy.Head(s.ctx) {
		s.must(errors.Join(stranger.Stop(s.ctx), stranger.Start(), stranger.AwaitReady(s.ctx)))
	}
	if kind == clonedWithoutHistory {
		stranger.Flags = append(stranger.Flags, "--snapshot-bytes", "10000")
		s.must(errors.Join(stranger.Stop(s.ctx), stranger.Start(), stranger.AwaitReady(s.ctx)))
		s.must(s.command(s.ctx, "set", "--endpoints", stranger.ClientAddress, "retention=1s", "restore-period=1s", "delete-grace=1s").Run())
	}
	var stops []func()
	for range 20 {
		stops = append(stops, onCopy.keepWriting())
	}
	_, err = onCopy.AwaitHead(s.ctx, "the copy to get further", func(h head.Head) bool {
		return h.Tip.Index > 250 && last.Mark().Check(&h) == nil && (kind != clonedWithoutHistory || h.Floor.Index > 250)
	})
	for _, stop := range stops {
		stop()
	}
	s.must(err)

	if kind == clonedWithASlowHead {
		onCopy.headDelay = 700 * time.Millisecond
	}
	leadTo(onCopy)
	return s, func() {
		if leadTo(s); kind == clonedWithoutHistory {
			stranger.Kill() // its followers would not look at the head
		}
		reconnect()
	}
}

// setEndpoints makes s's identity list the endpoints of those stores.
func (s *lossScene) setEndpoints(stores ...*lossScene) {
	name, id := s.readIdentity()
	id.Endpoints = nil
	for _, store := range stores {
		_, other := store.readIdentity()
		id.Endpoints = append(id.Endpoints, other.Endpoints...)
	}
	s.upload(map[string][]byte{name: id.Encode()})
}

func (s *lossScene) readIdentity() (name string, _ head.Identity) {
	for name, data := range s.download() {
		if id, err := head.DecodeIdentity(data); err == nil && strings.HasPrefix(name, "identity/") {
			return name, id
		}
	}
	s.t.Fatal("the bucket has no identity")
	return "", head.Identity{}
}

func TestANodeJoinsByAnotherNameOfTheStoreAndNotAtAReplicaOfIt(t *testing.T) {
	s := startQuick(t, 3)
	s.awaitThreeVoters()
	replica := newLossScene(t, cluster.Config{NoInit: true, EmulatorFlags: quickBucket})
	s.cloneInto(replica)
	empty, err := s.AddNode("--bucket", replica.BucketURL())
	s.must(err)
	s.awaitMention(empty, "or a replica of it")
	aliased, err := s.AddNode("--bucket", strings.Replace(s.BucketURL(), "127.0.0.1", "localhost", 1))
	s.must(err)
	first, err := s.Head(s.ctx)
	s.must(err)
	_, err = s.AwaitHead(s.ctx, "some renewals", func(h head.Head) bool {
		s.cloneInto(replica, "identity/") // which would undo a node's admission of itself
		return h.Written-first.Written > 2*h.Lease.Milliseconds()
	})
	s.must(errors.Join(err, aliased.AwaitReady(s.ctx)))
	if strings.Contains(empty.Log(), "starting") {
		t.Error("a node has started at the replica")
	}
}

func TestAReadOnlyNodeDoesNotServeAnOriginalThatHasMoved(t *testing.T) {
	s := startQuick(t, 1)
	s.writeSome("early")
	mirror, err := s.AddNode("--read-only")
	s.must(err)
	s.must(errors.Join(mirror.AwaitReady(s.ctx), s.Nodes()[0].Stop(s.ctx)))
	moved := newLossScene(t, cluster.Config{NoInit: true, EmulatorFlags: quickBucket})
	moved.upload(s.download())
	mirror.MayExit()
	moved.succeed("", "adopt", "--from", s.BucketURL())
	for range 2 { // as it runs, and as it starts
		if mirror.AwaitExit(s.ctx) == nil {
			t.Error("it has exited with 0")
		}
		s.must(errors.Join(s.ctx.Err(), mustMention(mirror.Log(), "has moved to"), mirror.Start()))
		mirror.MayExit()
	}
}

func TestAnEmptyNodeAtANewEndpointReplacesALostVoterAfterACrashOfAll(t *testing.T) {
	s := startQuick(t, 3)
	s.strandWrites()
	lost := s.Nodes()[0]
	s.must(lost.WipeDisk())
	lost.Flags = append(lost.Flags, "--bucket", strings.Replace(s.BucketURL(), "127.0.0.1", "localhost", 1))
	s.startAll()
	s.must(lost.AwaitReady(s.ctx))
	s.requireAllKept()
}
