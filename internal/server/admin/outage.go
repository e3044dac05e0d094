package admin

import (
	"fmt"
	"time"
)

// Room is the local disk's space for the backlog.
type Room struct {
	UsedBytes, FreeBytes int64
	Full                 bool
	// Lasts is how long FreeBytes will do at the present rate, or 0 if the backlog is not growing on the disk.
	Lasts time.Duration
	// Waited is about how long the oldest of the backlog has been on its way to the bucket.
	Waited time.Duration
}

// writesLast returns how long this node can go on with its part in writes, should the bucket take no more puts.
func (v *nodeState) writesLast() (left time.Duration, limit string) {
	left, limit = v.Head.Keep.OutageLease, "--outage-lease"
	if v.Leading {
		left = v.OutageLeaseLeft
	}
	switch r := v.Room; {
	case r.Full || v.DisksFull:
		return 0, "the disks' room"
	case r.Lasts > 0 && r.Lasts < left:
		return r.Lasts, "the disk's room"
	}
	return left, limit
}

// outageProblem is for a leader that has an outage lease, and cannot renew the leader lease.
func (v *nodeState) outageProblem() Problem {
	left, limit := v.writesLast()
	switch {
	case left == 0:
		return ofLease.problem(Unsafe, "the leader lease cannot be renewed in the bucket, and the disks have no room for more of the backlog")
	case v.LeaseLeft <= 0 && !v.Commits:
		return ofLease.problem(Stopped, "the leader lease has run out, and writes wait for a quorum, or until it is renewed in the bucket")
	}
	return ofLease.problem(Unsafe, fmt.Sprintf("writes go on without the bucket; given %s, they stop in %v unless the leader lease is renewed there",
		limit, left.Round(time.Second)))
}

// passingTime is longer than a write takes to reach a bucket that is slow but keeps up.
const passingTime = 15 * time.Second

// spillPasses reports whether writes are on the disk only because the memory cannot hold them while a working bucket answers.
func (v *nodeState) spillPasses() bool {
	return v.Room.Waited < passingTime && !v.outageLasts() && v.Head.Tip.Index >= v.owed && !v.inheritanceUnflushed()
}

func (v *nodeState) roomProblem() Problem {
	r := v.Room
	if r.UsedBytes == 0 || v.spillPasses() {
		return Problem{}
	}
	text := fmt.Sprintf("%.1f MB of confirmed writes wait on this disk for the bucket, with room for %.1f MB more", float64(r.UsedBytes)/1e6, float64(r.FreeBytes)/1e6)
	if r.Lasts > 0 {
		text += fmt.Sprintf(", which is %v of writes", r.Lasts.Round(time.Second))
	}
	return ofRoom.problem(Unsafe, text)
}

func (out emitter) outage(v *nodeState) {
	left, _ := v.writesLast()
	out.gauge("backlog_disk_bytes", "Bytes that the backlog takes on the local disk, compressed. It is 0 unless the bucket is out, has just been, or answers too slowly for --backlog-bytes.", float64(v.Room.UsedBytes))
	out.gauge("backlog_room_bytes", "Bytes of the local disk that the backlog may still take.", float64(v.Room.FreeBytes))
	out.gauge("outage_left_seconds", "How long this node can take writes without the bucket, given its disk's room and, at the leader, what is left of --outage-lease.", left.Seconds())
}
