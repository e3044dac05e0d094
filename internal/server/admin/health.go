package admin

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/checkpoint"
)

// This file alone decides what is wrong with a node. The log, /readyz, the metrics, the status,
// etcd's Status and the refusals that clients get all show its answer.

// A Level says how bad a Problem is.
type Level uint8

const (
	Warning Level = iota + 1 // all still works
	Unsafe                   // no other node may be restarted
	Stopped                  // nor are writes taken
)

// A Problem is one thing that is wrong now. Anyone may be shown its text.
type Problem struct {
	Level Level
	Text  string

	kind kind
	err  error // the whole cause, if there is more to say in the log
}

// A kind is what a Problem is about. A node has at most one of each.
type kind struct {
	name string
	// after is how long the problem must last to be trouble. Until then it only fails /readyz.
	after time.Duration
	// shared says that a leader's problem is its followers' too.
	shared bool
}

var (
	// routine is part of every start and stop, and is never trouble.
	routine      = kind{}
	ofStart      = kind{name: "start"}
	ofSteps      = kind{name: "stuck", after: time.Second} // a process that was paused seems stuck for a moment
	ofHead       = kind{name: "head"}
	ofDisk       = kind{name: "disk"}
	ofData       = kind{name: "data"}
	ofCopy       = kind{name: "last_copy", shared: true}
	ofLocalCopy  = kind{name: "local_copy", after: 3 * time.Second} // a sweep may soon make room
	ofLeadership = kind{name: "no_leader", after: 3 * time.Second}  // longer than an ordinary takeover
	ofLease      = kind{name: "lease", after: time.Second / 2, shared: true}
	ofBacklog    = kind{name: "backlog", after: time.Second / 2, shared: true}
	ofBucket     = kind{name: "bucket", after: time.Second / 2, shared: true}
	ofTLS        = kind{name: "certificates", after: 3 * time.Second}   // a certificate and its key are not replaced at one instant
	ofKeys       = kind{name: "encryption_key", after: 3 * time.Second} // nor is a file written at one instant
	ofSeats      = kind{name: "too_few_full_nodes"}
	ofRoom       = kind{name: "backlog_on_disk"}
	ofLeader     = kind{name: "at_leader"}
	ofFollowers  = kind{name: "at_followers", after: 3 * time.Second} // they may be the last to see an outage end

	kinds = []kind{ofStart, ofSteps, ofHead, ofDisk, ofData, ofCopy, ofLocalCopy, ofLeadership, ofLease, ofBacklog, ofRoom, ofSeats, ofBucket, ofTLS, ofKeys, ofLeader, ofFollowers}
)

func (k kind) problem(level Level, text string) Problem {
	return Problem{Level: level, Text: text, kind: k}
}

// Problems are all that is wrong at one moment, with effects before their causes.
type Problems []Problem

// Level returns the worst level, or 0 if nothing is wrong.
func (ps Problems) Level() (worst Level) {
	for _, p := range ps {
		worst = max(worst, p.Level)
	}
	return worst
}

// Texts returns the text of each.
func (ps Problems) Texts() (texts []string) {
	for _, p := range ps {
		texts = append(texts, strings.ToValidUTF8(p.Text, "?")) // gRPC sends nothing else, and a store may say anything
	}
	return texts
}

func (ps Problems) String() string { return strings.Join(ps.Texts(), "; ") }

func (v *nodeState) problems() Problems {
	v.bucket.kind = ofBucket
	all := Problems{v.startProblem(), v.bucket}
	switch {
	case v.stuck: // so the rest is stale
		all = Problems{ofSteps.problem(Stopped, stuck)}
	case v.started:
		all = Problems{v.leadershipProblem(), v.leaseProblem(), v.backlogProblem(), v.roomProblem(), v.seatProblem(), v.leaderProblem(), v.diskProblem(), v.dataProblem(), v.copyProblem(), v.localCopyProblem(), v.bucket, v.tlsProblem(), v.keyProblem()}
	}
	if all.Level() < Unsafe { // or else the followers' trouble is likely to be the same
		all = append(all, v.followersProblem())
	}
	if v.Guest {
		all = append(all, routine.problem(Unsafe, "started without the bucket, and has no vote until that is back"))
	}
	if all.Level() < Unsafe && !v.Ready && v.Light {
		all = append(all, routine.problem(Unsafe, "catching up, or stopping"))
	}
	if all.Level() < Unsafe && !v.Ready {
		all = append(all, routine.problem(Unsafe, "not a voter yet, or no longer"))
	}
	if all.Level() < Unsafe {
		all = append(all, v.proofProblem())
	}
	return slices.DeleteFunc(all, func(p Problem) bool { return p.Level == 0 })
}

// proofProblem is for a node that knows of nothing wrong. That proves nothing if its news is old, or if the leader
// is new: neither need know that the node has lost its vote, or that an outage has left writes outside the bucket.
func (v *nodeState) proofProblem() Problem {
	switch {
	case v.ReadOnly:
	case v.lags && !v.Leading:
		return routine.problem(Unsafe, "seconds behind the leader, so it may have lost its vote")
	case v.untold && v.Head.Tip.Index < v.owed:
		return routine.problem(Unsafe, bucketOwes)
	case v.inheritanceUnflushed():
		return routine.problem(Unsafe, "the bucket has yet to take what the new leader inherited")
	case errors.Is(v.checkpointLack, checkpoint.ErrPending):
		return routine.problem(Unsafe, v.checkpointLack.Error())
	}
	return Problem{}
}

func (v *nodeState) inheritanceUnflushed() bool { return v.Head.Tip.Epoch < v.NewestEpoch() }

// notReady says why it is not safe to restart the next node, or else nothing.
func (v *nodeState) notReady() string {
	if all := v.problems(); all.Level() >= Unsafe {
		return all.String()
	}
	return ""
}

func (v *nodeState) startProblem() Problem {
	if v.awaited != "" {
		return ofStart.problem(Stopped, v.awaited)
	}
	return routine.problem(Stopped, "waiting for the bucket")
}

func (v *nodeState) leadershipProblem() Problem {
	switch {
	case v.HeadLost != nil:
		return ofHead.problem(Stopped, v.HeadLost.Error()+". "+head.Remedy)
	case v.ReadOnly || v.hasLeader():
		return Problem{}
	case v.Restoring:
		return routine.problem(Unsafe, "restoring from the bucket")
	case v.WaitingFor != "":
		return ofLeadership.problem(Stopped, "waiting for "+v.WaitingFor)
	}
	return ofLeadership.problem(Stopped, "waiting for a leader")
}

func (v *nodeState) leaseProblem() Problem {
	late := v.RenewalLate && v.bucket.Level > 0 || v.LeaseLeft < v.Head.Lease/5
	switch {
	case !v.Leading:
	case late && v.OutageLeaseLeft > max(v.LeaseLeft, 0):
		return v.outageProblem()
	case v.LeaseLeft <= 0:
		return ofLease.problem(Stopped, "the leader lease has run out, and writes wait until it is renewed in the bucket")
	case len(v.Head.Voters) == 0 && v.RenewalLate && v.BucketFailing && v.bucket.Level >= Unsafe:
		return ofLease.problem(Stopped, "writes wait for the bucket, since there are no voters")
	case late:
		return ofLease.problem(Unsafe, fmt.Sprintf("writes stop in %v unless the leader lease is renewed in the bucket", v.LeaseLeft.Round(time.Second)))
	}
	return Problem{}
}

const bucketOwes = "the bucket has yet to take writes that were confirmed while it failed"

func (v *nodeState) backlogProblem() Problem {
	switch {
	case v.BacklogStuck:
		return ofBacklog.problem(Stopped, "writes wait until the bucket has taken some of the backlog, which has reached --backlog-bytes")
	case v.Leading && v.BucketFailing && !v.RenewalLate && v.bucket.Level > 0:
		return ofBacklog.problem(Unsafe, "confirmed writes are not reaching the bucket")
	case v.onlyFollowersSeeOutage(): // followersProblem says more, and this node's own puts may be landing
	case v.Leading && v.Head.Tip.Index < v.owed: // only whole chunks are spilled, so roomProblem may not know
		return ofBacklog.problem(Unsafe, bucketOwes)
	}
	return Problem{}
}

// outageLasts reports whether what is confirmed now may be kept from the bucket.
// An idle leader seldom puts anything, so its followers may be the only ones to meet an outage.
func (v *nodeState) outageLasts() bool { return v.seesOutage() || v.followersProblem().Level > 0 }

func (v *nodeState) onlyFollowersSeeOutage() bool { return v.outageLasts() && !v.seesOutage() }

// seesOutage goes by this node's own requests, and by its leader's.
func (v *nodeState) seesOutage() bool {
	return v.leaseProblem().Level > 0 || max(v.leaderProblem().Level, v.bucket.Level) >= Unsafe || v.BucketFailing && v.bucket.Level > 0
}

// leaderProblem is how a follower knows, since it seldom writes to the bucket itself.
func (v *nodeState) leaderProblem() Problem {
	if r, ok := v.told[v.Holder().Name]; ok && r.from == v.Holder() && time.Since(r.at) < toldFor {
		return ofLeader.problem(r.level, "at "+r.from.Name+", which holds the lease: "+r.text)
	}
	return Problem{}
}

// followersProblem is how a leader knows that nobody could take over from it.
func (v *nodeState) followersProblem() (p Problem) {
	for _, f := range v.Followers {
		switch r := v.told[f.Name]; {
		case f.Light:
		case r.level >= Unsafe:
			p = ofFollowers.problem(Unsafe, "no other node could take over; at "+f.Name+": "+r.text)
		case f.Live:
			return Problem{}
		}
	}
	return p
}

func (v *nodeState) seatProblem() Problem {
	if v.LacksFullNodes {
		return ofSeats.problem(Warning, fmt.Sprintf("%d of --replicas %d nodes vote, and the light nodes have too little disk or memory to: start another full node", len(v.Head.Voters), v.Head.Replicas))
	}
	return Problem{}
}

func (v *nodeState) diskProblem() Problem {
	if v.DiskFailed {
		return ofDisk.problem(Unsafe, "the local log cannot be written")
	}
	return Problem{}
}

func (v *nodeState) dataProblem() Problem {
	switch {
	case v.unfollowed != nil && v.HeadLost == nil && v.bucket.Level < Unsafe:
		return ofData.problem(Unsafe, "cannot follow the bucket, so its data grows old: "+cause(v.unfollowed))
	case v.Ready && v.values.Lacking && v.values.Unreadable > 0:
		return ofData.problem(Unsafe, fmt.Sprintf("loading values from the bucket, of which %d cannot be read: the log says why", v.values.Unreadable))
	case v.Ready && (!v.values.Warm || v.values.Lacking):
		return routine.problem(Unsafe, "loading values from the bucket")
	case !v.Ready && v.TooSmall:
		return ofData.problem(Unsafe, "cannot vote: the live data does not fit in its --memory-bytes or its disk")
	}
	return Problem{}
}

func (v *nodeState) copyProblem() Problem {
	if v.bucketLacks != nil {
		return ofCopy.problem(Unsafe, v.bucketLacks.Error())
	}
	return Problem{}
}

// localCopyProblem is for a disk that cannot be a second copy. No wait would end that, so it must not stop a rollout.
func (v *nodeState) localCopyProblem() Problem {
	const bucketAlone = ", so the bucket may have the only lasting copy: run `cairn verify` before a node is replaced"
	switch {
	case v.ReadOnly || v.Light:
	case v.checkpointLack != nil && !errors.Is(v.checkpointLack, checkpoint.ErrPending):
		return ofLocalCopy.problem(Warning, "no checkpoint can be kept on the local disk ("+cause(v.checkpointLack)+")"+bucketAlone)
	case v.values.Short || v.values.DiskRefuses:
		return ofLocalCopy.problem(Warning, "the local disk does not take all the values"+bucketAlone)
	}
	return Problem{}
}

func (v *nodeState) keyProblem() Problem {
	if v.keyFile != nil {
		return ofKeys.problem(Unsafe, "a restart would fail: "+v.keyFile.Error())
	}
	return Problem{}
}

func (v *nodeState) tlsProblem() Problem {
	if v.certificates != nil {
		return ofTLS.problem(Unsafe, "new connections or a restart may fail: "+v.certificates.Error())
	}
	return Problem{}
}
