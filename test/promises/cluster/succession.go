package cluster

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"syscall"
	"time"

	"promises/fault"
)

func withSuccession(p *Profile) bool {
	return withOutageLease(p) && (slices.Contains(p.Extra, "--succession=auto") || slices.Contains(p.Extra, "--succession=always"))
}

// lineIsOpen reports whether every node says that the line of succession is open.
func (t *turn) lineIsOpen() bool {
	client := http.Client{Timeout: time.Second}
	return !slices.ContainsFunc(t.all(), func(i int) bool {
		resp, err := client.Get("http://" + t.addr(i, portHTTP) + "/metrics")
		if err != nil {
			return true
		}
		defer resp.Body.Close()
		metrics, _ := io.ReadAll(resp.Body)
		return !bytes.Contains(metrics, []byte("\ncairn_succession_open 1\n"))
	})
}

// openLine takes the bucket from a whole cluster, and waits until an heir may take over.
func (t *turn) openLine() {
	for _, i := range t.all() {
		if !t.awaitReady(i) {
			t.must(fmt.Errorf("node %d was not ready for %s", i, t.Name))
		}
	}
	t.withoutBucket(t.all()...)
	t.wait(3 * time.Second)
	for deadline := time.Now().Add(pause); !t.lineIsOpen() && sleep(t.ctx, 100*time.Millisecond); {
		if time.Now().After(deadline) {
			t.must(fmt.Errorf("the line of succession did not open in %s", t.Name))
			return
		}
	}
}

// wakeBesideHeir gives the bucket back to the old leader alone, so that it wakes to a head that still names it.
func (t *turn) wakeBesideHeir() {
	t.openLine()
	defer time.AfterFunc(pause-time.Second, func() { t.bucketRules(fault.BucketRules{}, t.leader) }).Stop()
	t.pauseLeader()
}

// partLeaderAndHeir leaves the leader only the bucket, and the others only each other. They must serve, and it must not.
func (t *turn) partLeaderAndHeir() {
	t.openLine()
	t.isolate(t.leader)
	t.bucketRules(fault.BucketRules{}, t.leader)
	t.serve(t.followers, func() { t.mute(0, pause, t.leader) })
}

// destroyLeaderForHeir leaves a bare quorum, which must serve without the bucket.
func (t *turn) destroyLeaderForHeir() {
	t.openLine()
	t.destroy(t.leader)
	t.serve(t.followers, func() { t.wait(outage) })
}

// leaveUnclaimedHeir has writes confirmed by an heir of which neither the bucket nor the leader has heard.
func (t *turn) leaveUnclaimedHeir() {
	t.openLine()
	t.isolate(t.leader)
	t.serve(t.followers, func() { t.wait(outage) })
}

// loseUnclaimedHeir crashes every node under such an heir, and takes its disk.
func (t *turn) loseUnclaimedHeir() {
	t.leaveUnclaimedHeir()
	heir := t.rec.Leader()
	if t.kill(t.all()...); heir >= 0 {
		t.Detail += fmt.Sprint(", wiped ", heir)
		t.wipe(heir)
	}
}

// raceLine makes the line open and shut, and parts the leader from the others at a random moment of that. It keeps the bucket and they
// do not, so both sides would go on if they disagreed about the line.
func (t *turn) raceLine() {
	upTo := func(d time.Duration) { t.wait(time.Duration(t.rng.Int64N(int64(d)))) }
	t.repeat(3*pause, time.Second, func() {
		leader := t.rec.Leader()
		if leader < 0 {
			return
		}
		others := slices.Delete(t.all(), leader, leader+1)
		did := "a slow bucket"
		if t.rng.IntN(2) == 0 {
			t.bucketRules(slowBucket, t.all()...)
		} else {
			did = "no voter to spare"
			for _, i := range others[:len(others)/2] {
				t.node(i).signal(syscall.SIGSTOP)
			}
		}
		if upTo(2500 * time.Millisecond); t.rng.IntN(2) == 0 {
			did = "the end of " + did
			t.must(t.heal())
			upTo(300 * time.Millisecond)
		}
		t.must(t.heal())
		t.isolate(leader)
		t.withoutBucket(others...)
		t.Steps = append(t.Steps, fmt.Sprint(time.Now().UTC().Format("15:04:05.000 "), "after ", did, ", part ", leader))
		t.wait(time.Second)
		upTo(3 * time.Second)
		t.must(t.heal())
	})
}
