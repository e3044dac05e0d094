package protocol

import (
	"errors"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// ErrDeposed says that this node no longer leads the epoch that a request was for.
var ErrDeposed = errors.New("this node no longer leads that epoch")

// A flusher is the part of a leader that moves the log into the bucket. Chunks are
// uploaded in parallel. Each put of the head names a gapless run of them, and also
// renews the lease.
type flusher struct {
	uploader
	amendments []amendment   // waiting for a put of the head, in order
	lastPut    MonoTime      // when the last put of the head began
	stalledFor time.Duration // the length of this process's stalls since lastPut

	inlineUploaded bool     // every inline chunk has an object, and no more will be cut
	inlineUploadAt MonoTime // the earliest that uploadInline may try again
}

type amendment struct {
	head.Amendment
	done func(error)
}

// Amend has the leader of epoch make a change to the manifest. It calls done with nil
// once a head that includes the change has landed, or else with ErrDeposed.
func (m *Machine) Amend(epoch entry.Epoch, a head.Amendment, done func(error)) {
	if m.leader == nil || m.epoch != epoch {
		done(ErrDeposed)
		return
	}
	m.leader.amendments = append(m.leader.amendments, amendment{a, done})
}

// backlogBytes returns the size of the records that the bucket lacks, less those that an outage excuses.
func (l *leader) backlogBytes() int64 {
	return l.m.log.sizeAfter(l.m.stored().Index) + max(0, l.m.spill.size-l.excused)
}

// mayUpload reports whether the leader may put and delete objects. It may not while its
// lease has lapsed, nor after a stall until it knows that it has not been replaced.
func (l *leader) mayUpload() bool { return l.leased() && !l.stopped && l.m.mayPutHead() }

// urgent reports whether something is waiting for the bucket, so that the flush should
// not wait for FlushInterval.
func (l *leader) urgent() bool {
	enteringBucketMode := l.change != nil && len(l.change.voters) == 0
	if l.draining || enteringBucketMode || l.backlogBytes() > l.m.BacklogBytes/2 {
		return true
	}
	committed := max(l.committed, l.opening-1)
	if committed == l.m.log.last().Index {
		return false
	}
	// A new leader gives its followers one heartbeat to answer.
	noQuorum := !l.quorumActive() && l.m.now >= l.since+l.m.Heartbeat
	return len(l.m.head.Voters) == 0 || l.waited(committed) >= l.m.quorumWait() || noQuorum
}

// bucketUnreachable reports whether this leader has long been unable to renew its lease
// or to flush.
func (l *leader) bucketUnreachable() bool {
	now, limit := l.m.now, unreachableAfter(l.m.head.Lease)
	// A leader that keeps stalling sends no put at all, so only its lease shows the trouble.
	leaseEnding := now >= l.leaseEnd-limit
	putStuck := l.m.put != nil && now > l.m.put.firstSent+limit
	if leaseEnding || putStuck || l.readFailed {
		return true
	}
	if len(l.uploads) == 0 {
		return false
	}
	// One failure is not enough, because on a slow link the second attempt takes long too.
	oldest := l.uploads[0]
	return oldest.chunk == nil && oldest.failures > 1 && now > oldest.started+limit
}

// bucketFailing reports whether a put of the head or an upload has failed three times, or has
// been under way for longer than it should. It only tells operators, and lets the spill grow, and so
// need not be as sure as bucketUnreachable.
func (l *leader) bucketFailing() bool {
	if p := l.m.put; p != nil && (p.failures > 2 || l.m.now >= p.firstSent+l.m.BucketTimeout) {
		return true
	}
	// On a slow link an upload is meant to take uploadTarget.
	return slices.ContainsFunc(l.uploads, func(u *upload) bool {
		return u.chunk == nil && (u.failures > 2 || l.m.now >= u.started+2*l.m.uploadTarget(l.headTook))
	})
}

// flush starts the uploads and the put of the head that are due.
func (l *leader) flush() {
	urgent := l.urgent()
	if l.mayUpload() {
		allSent := l.resend()
		spilled := l.reading || l.cut.Index < l.m.log.base.Index
		switch {
		case spilled && allSent:
			l.cutSpilled()
		case spilled:
		case urgent && l.fitsInHead():
			l.cutInline()
		case allSent:
			l.cutChunks(urgent)
		}
	}
	switch {
	case !l.m.mayPutHead():
		l.m.readHead(l.m.Heartbeat)
	case l.m.put == nil && l.decision == nil:
		l.updateHead(urgent)
	}
}

// fitsInHead reports whether the cluster is in bucket mode, and the entries that are in
// no chunk yet are small enough for an inline chunk. They then commit with one put
// rather than two. A node that is stopping cuts no inline chunks: see uploadInline.
func (l *leader) fitsInHead() bool {
	if len(l.m.head.Voters) > 0 || l.m.leave.requested || l.cut == l.m.log.last() {
		return false
	}
	room := min(head.InlineBytesMax, l.m.ChunkBytes) - l.m.head.InlineBytes() - l.m.log.bytesAfter(l.cut.Index)
	for i := l.cut.Index + 1; i <= l.m.log.last().Index && room >= 0; i++ {
		room -= l.m.log.item(i).ReplacedBytes()
	}
	return room >= 0
}

// cutInline makes an inline chunk of the rest of the log. It waits until the head can be
// put at once, with all earlier chunks, so that the chunk takes as many entries as it can.
func (l *leader) cutInline() {
	if l.m.put != nil || l.decision != nil || slices.ContainsFunc(l.uploads, func(u *upload) bool { return u.chunk == nil }) {
		return
	}
	c := l.m.env.InlineChunk(l.m.epoch, l.cut, l.m.log.records(l.cut.Index, l.m.log.last().Index))
	l.uploads = append(l.uploads, &upload{chunk: &c})
	l.cut = c.Last
}

// uploadInline gives the head's inline chunks objects of their own, and reports whether
// that is done. The last node of a cluster calls it as it stops, with the whole log
// flushed. A bucket at rest then loses no entry if it loses its head.
func (l *leader) uploadInline() bool {
	if l.inlineUploaded || l.m.head.InlineBytes() == 0 {
		return true
	}
	if l.m.now >= l.inlineUploadAt && l.mayUpload() {
		l.inlineUploadAt = l.m.now + l.m.BucketTimeout
		l.m.env.UploadInline(l.m.epoch, l.m.head.Chunks, func(err error) { l.inlineUploaded = l.inlineUploaded || err == nil })
	}
	return false
}

// updateHead puts the head if there are chunks, amendments or new voters to name, if the
// lease is due for renewal, or if the leader must show that it is alive.
func (l *leader) updateHead(urgent bool) {
	uploaded, tip := 0, l.m.head.Tip.Index
	for ; uploaded < len(l.uploads) && l.uploads[uploaded].chunk != nil; uploaded++ {
		tip = l.uploads[uploaded].chunk.Last.Index
	}
	amended := 0
	for amended < len(l.amendments) && l.amendments[amended].Needs <= tip {
		amended++
	}
	changed := l.change != nil && max(tip, l.quorumIndex(l.change.voterSet)) >= l.change.through
	due := urgent || l.m.now >= l.lastPut+l.m.FlushInterval || uploaded >= uploadsMax/4
	due = due || uploaded > 0 && len(l.m.head.Voters) == 1 // see uploadDelay
	renewalDue := l.m.now >= l.lastPut+renewInterval(l.m.head.Lease)
	wanted := changed || uploaded+amended > 0 && due || renewalDue || l.mustShowLife()
	if !wanted {
		return
	}

	before, next := l.headVoters(), l.m.head.Head
	run := make([]head.Chunk, uploaded)
	for i := range run {
		run[i] = *l.uploads[i].chunk
	}
	next.Manifest = next.Extend(run)
	for _, a := range l.amendments[:amended] {
		next.Manifest = next.Amend(a.Amendment)
	}
	if changed {
		next.Voters, next.Settings = l.change.voters, l.change.settings
		l.change.inDoubt = true
	}
	next.Standby = l.wantedStandby(next.Voters)
	l.renew(next, func() {
		l.uploads = slices.Delete(l.uploads, 0, uploaded)
		for _, a := range l.amendments[:amended] {
			a.done(nil)
		}
		l.amendments = slices.Delete(l.amendments, 0, amended)
		if changed {
			l.change = nil
			l.logChange(before)
		}
	})
}

// renew puts next as the head, which renews the lease. It calls landed if the put lands
// while this leader still leads.
func (l *leader) renew(next head.Head, landed func()) {
	l.lastPut = l.m.now
	l.stalledFor = 0
	next.SoleVoter = l.describeSoleVoter(&next)
	probe := l.newProbe()
	l.m.putHead(next, 1, func(p *headPut, ok bool) {
		if ok && l == l.m.leader {
			l.leaseEnd = p.firstSent + next.Lease
			l.contactAt = l.m.now
			l.confirmByHead(probe)
			l.noteRenewal(l.m.now - p.firstSent)
			landed()
		}
	})
}
