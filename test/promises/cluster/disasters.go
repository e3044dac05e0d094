package cluster

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	h "promises/history"
)

// bareQuorum leaves the last confirmed writes only with the leader and the followers after those that it returns.
func (t *turn) bareQuorum() (behind []int) {
	for _, i := range t.all() {
		if !t.awaitReady(i) {
			t.must(fmt.Errorf("node %d was not ready for %s", i, t.Name))
		}
	}
	t.bucketRules(slowBucket, t.all()...)
	t.wait(3 * time.Second)
	behind = t.followers[:t.Profile.Nodes/2]
	for _, i := range behind {
		t.isolate(i)
	}
	t.wait(time.Duration(100+t.rng.IntN(900)) * time.Millisecond)
	return behind
}

// loseMostDisks starts a bare quorum with empty disks, and gives them their own back once the lease has long lapsed.
// The others, which lack the last writes, go on running unless they crash too.
func (t *turn) loseMostDisks(crash bool) {
	behind := t.bareQuorum()
	gone := append([]int{t.leader}, t.followers[len(behind):]...)
	if t.kill(gone...); crash {
		t.kill(behind...)
	}
	for _, i := range gone {
		t.must(os.Rename(t.disk(t.name(i)), t.disk(t.name(i)+"-away")))
		t.lost[i] = "empty"
	}
	t.must(t.heal())
	t.mute(0, hold, t.all()...)
	t.wipe(gone...)
	for _, i := range gone {
		t.must(os.Rename(t.disk(t.name(i)+"-away"), t.disk(t.name(i))))
		t.lost[i] = "old"
	}
}

// rotLog damages some of the files of a dead node's log.
func (t *turn) rotLog(node int) {
	files, err := filepath.Glob(filepath.Join(t.disk(t.name(node)), t.Profile.Log))
	if len(files) == 0 {
		t.must(errors.Join(err, errors.New("no file matches the profile's log")))
	}
	for i, path := range files {
		if i == len(files)-1 || t.rng.IntN(2) == 0 {
			t.rotFile(path, files[t.rng.IntN(len(files))])
		}
	}
	t.lost[node] = "old"
}

// killAllRotLog damages the log of one of a bare quorum, when all crash.
func (t *turn) killAllRotLog() {
	quorum := append([]int{t.leader}, t.followers[len(t.bareQuorum()):]...)
	t.kill(t.all()...)
	victim := quorum[t.rng.IntN(len(quorum))]
	t.rotLog(victim)
	t.Detail += fmt.Sprint(", victim ", victim)
}

// rebuildHead crashes all nodes, and copies the bucket and a majority of the disks, of which one has the last writes.
// When the run is over it loses the copy's head, and does what docs/operate/recovery.md says.
func (t *turn) rebuildHead(rollBack bool, prepare func()) {
	name := fmt.Sprint("estate", len(t.afterwards), "-rebuilt")
	if rollBack {
		t.must(t.bucket.snapshot(t.object("head"), t.disk(name+"-head")))
		t.wait(5 * time.Second) // for newer ones, of which the slow bucket may take none
	}
	prepare()
	kept := t.followers[:t.Profile.Nodes/2+1]
	t.kill(t.all()...)
	heir := &h.Heir{T: h.Now(), Name: name, Whole: true}
	t.must(t.bucket.snapshot(t.disk("bucket"), t.disk(name)))
	for _, i := range kept {
		t.must(t.node(i).snapshot(t.disk(t.name(i)), t.disk(name+t.name(i))))
	}
	t.afterwards = append(t.afterwards, func() error {
		log.Print("making ", name)
		objects := filepath.Join(t.disk(name), t.Profile.Objects)
		err := os.Remove(objects + "head")
		if rollBack {
			err = errors.Join(err, os.Rename(t.disk(name+"-head"), objects+"head"))
		}
		if err != nil {
			return err
		}
		bucket, err := t.startBucket(t.ctx, t.Profile.Nodes, name)
		if err != nil {
			return err
		}
		defer kill(bucket)
		for _, i := range kept {
			err = errors.Join(err, t.saveLog(i, name+t.name(i)))
		}
		before, _ := filepath.Glob(objects + "*")
		if err == nil {
			tool := t.Profile.Tools["recover"]
			for _, i := range t.all() {
				if !slices.Contains(kept, i) {
					tool.Command = append(slices.Clip(tool.Command), "--assume-stopped", "--give-up", t.name(i))
				}
			}
			err = t.inherit(tool, name, "", func(ctx context.Context) error {
				after, _ := filepath.Glob(objects + "*")
				// The copy has also been adopted, which puts a new anchor in the place of the old.
				isAnchor := func(path string) bool { return strings.Contains(filepath.Base(path), "%2Fanchor.") }
				heir.Deleted = slices.DeleteFunc(before, func(path string) bool {
					return slices.Contains(after, path) || isAnchor(path) && slices.ContainsFunc(after, isAnchor)
				})
				return t.rec.VisitHeir(ctx, t.addr(t.Profile.Nodes, portClient), heir, []*h.Heir{t.rec.Original()}, "")
			})
		}
		if err != nil {
			heir.Err = err.Error()
		}
		if t.ctx.Err() == nil {
			t.out.Write(h.Record{Heir: heir})
		}
		return nil
	})
}

// saveLog starts a node on the copy of a bucket whose head is lost. It is to save its log there, and exit.
func (r *runner) saveLog(node int, disk string) error {
	ctx, cancel := context.WithTimeout(r.ctx, r.Load.Settle)
	defer cancel()
	argv := r.command(r.fill(r.Profile.Node, "{bucket}", r.addr(r.Profile.Nodes, portBucket)), node, r.disk(disk))
	out, _ := exec.CommandContext(ctx, argv[0], argv[1:]...).CombinedOutput()
	if err := os.WriteFile(r.log(disk), out, 0o644); err != nil || ctx.Err() == nil {
		return err
	}
	return fmt.Errorf("node %d did not exit, though the head was lost", node)
}

// shaken runs a further load while connections are reset, and while two leaders in turn are killed.
func (t *turn) shaken(load func(context.Context)) {
	ctx, cancel := context.WithCancel(t.ctx)
	done := make(chan struct{})
	go func() { load(ctx); close(done) }()
	if withProxies(t.Profile) {
		t.resets(t.proxies(), t.all(), 100*time.Millisecond)
	}
	t.failOverTwice()
	cancel()
	<-done
}

func (t *turn) failOverTwice() {
	for range 2 {
		t.must(t.heal())
		t.wait(5 * time.Second)
		if leader := t.rec.Leader(); leader >= 0 {
			t.kill(leader)
		}
		t.wait(3 * time.Second)
	}
	t.must(t.heal())
}

// fullStore keeps the store at its quota through two failovers.
func (t *turn) fullStore() {
	t.Full = &h.Span{From: h.Now()}
	t.must(t.rec.Fill(t.ctx, t.failOverTwice))
	t.Full.To = h.Now()
}

// leaveBehind cuts a node off from its peers, and leaves it the bucket.
func (t *turn) leaveBehind(node int) {
	t.isolate(node)
	left := &h.Span{Nodes: []int{node}, From: h.Now()}
	if sleep(t.ctx, pause) {
		left.To, t.Left = h.Now(), left
	}
}
