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

// chunksForAHead are worth a put of the head before the FlushInterval has passed.
const chunksForAHead = 12

// A flusher moves the log into the bucket: chunks go up in parallel, and each put
// of the head names a gapless run of them, however long, and renews the lease.
type flusher struct {
	cutter
	amendments []amendment
	lastPut    MonoTime
	stalledFor time.Duration // since then

	awaited entry.Index // see Flush

	rehearsedOver uint64 // the counter of a head that a rehearsal waits to see replaced

	inlineUploaded bool     // the inline chunks have their objects, and no more will be cut
	shedAt         MonoTime // not before
}

type amendment struct {
	head.Amendment
	done func(error)
}

// Amend has the leader of epoch make a change to the manifest, and calls done
// once a head that includes it has landed.
func (m *Machine) Amend(epoch entry.Epoch, a head.Amendment, done func(error)) {
	if m.leader == nil || m.epoch != epoch {
		done(ErrDeposed)
		return
	}
	m.leader.amendments = append(m.leader.amendments, amendment{a, done})
}

// Flush has a leader flush through an index, and at least all that it inherited, without waiting for the FlushInterval.
func (m *Machine) Flush(through entry.Index) {
	if l := m.leader; l != nil {
		l.awaited = max(through, l.opening)
	}
}

// mayUpload is false with a lapsed lease, and after a stall long enough to have
// cost the lease, until it is known not to have.
func (l *leader) mayUpload() bool {
	return l.leased() && !l.stopped && l.mayPutHead() && !l.unclaimed()
}

// urgent reports whether someone is waiting for the bucket.
func (l *leader) urgent() bool {
	if l.draining || l.change != nil && regimeOf(l.change.voters) == bucketMode || l.backlogBytes() > l.BacklogBytes/2 {
		return true
	}
	committed := max(l.committed, l.opening-1)
	if committed == l.log.last().Index {
		return false
	}
	// A new leader's followers get a moment to answer.
	return l.regime() == bucketMode || l.waited(committed) >= l.ProgressTimeout/2 || !l.quorumActive() && l.now >= l.since+l.Heartbeat
}

// ailing reports whether this leader has for long been unable to renew its lease or to
// flush. One failure does not show that: on a slow link the next attempt takes long too.
// One that keeps stalling sends no put at all, and must give way before its lease ends.
func (l *leader) ailing() bool {
	limit := l.head.Lease / 3
	late := l.now >= l.leaseEnd-limit || l.put != nil && l.now > l.put.firstSent+limit
	if l.unclaimed() {
		late = l.now > l.since+limit
	}
	if l.put.hasLanded() {
		late = l.now > l.put.landing.at+limit // the record has a put's time of its own
	}
	if late {
		return true
	}
	winStuck := !l.win.announced && l.now >= max(l.since, l.win.tail.busyAt)+2*limit && !l.getsOnWithTail() && !l.dismissing()
	oldest := l.uploads.Oldest()
	uploadStuck := oldest.Failures > 1 && oldest.Waited > limit
	return winStuck || uploadStuck
}

func (l *leader) flush() {
	urgent := l.urgent()
	// The opening entry goes with what was inherited, or the first commit by the bucket would take two heads.
	if l.mayUpload() && l.opened() {
		allSent := l.uploads.Resend() && l.cutSpilled(urgent)
		if urgent && l.fitsInHead() {
			l.cutInline()
		} else if allSent {
			l.cutChunks(urgent)
		}
	}
	switch {
	// While writes wait, the check runs beside their upload.
	case !l.mayPutHead(), l.put == nil && (urgent || l.unclaimed()) && l.mustCheck():
		l.readHead(l.Heartbeat)
	case l.put == nil && l.exit == nil && l.unclaimed():
		l.claimHead()
	case l.put == nil && l.exit == nil && l.unopposed():
		l.updateHead(urgent)
	}
}

// fitsInHead reports whether, in bucket mode, what is not yet cut can ride in the
// head itself, and so be confirmed by one put rather than two. A node that is
// stopping cuts no such chunks: see shedInline.
func (l *leader) fitsInHead() bool {
	if l.regime() != bucketMode || l.departure.requested || l.cut() == l.log.last() || len(l.spill.chunks) > 0 {
		return false
	}
	room := min(head.InlineBytesMax, l.ChunkBytes) - l.head.InlineBytes() - l.log.bytesAfter(l.cut().Index)
	for i := l.cut().Index + 1; i <= l.log.last().Index && room >= 0; i++ {
		room -= l.log.item(i).ReplacedBytes()
	}
	return room >= 0
}

// cutInline waits until the head is about to be put with all earlier chunks, so
// that it takes along every entry that it can.
func (l *leader) cutInline() {
	if l.put != nil || l.exit != nil || !l.uploads.Idle() {
		return
	}
	l.uploads.AddInline(l.env.InlineChunk(l.epoch, l.cut(), l.log.records(l.cut().Index, l.log.last().Index)))
}

// uploadInline sets out to upload the inline chunks of a cluster that is stopping,
// with all flushed, and reports whether that is done. A bucket at rest then
// has every entry in an object, and loses none if it loses its head.
func (l *leader) uploadInline() bool {
	if l.inlineUploaded || l.head.InlineBytes() == 0 {
		return true
	}
	if l.now >= l.shedAt && l.mayUpload() {
		l.shedAt = l.now + l.BucketTimeout
		l.env.UploadInline(l.epoch, l.head.Chunks, func(err error) { l.inlineUploaded = l.inlineUploaded || err == nil })
	}
	return false
}

// updateHead puts the head if it has something to say, or the lease needs it.
func (l *leader) updateHead(urgent bool) {
	run, uploaded, tip := l.uploads.Landed(), 0, l.head.Tip.Index
	for ; uploaded < len(run) && l.mayName(run[uploaded].Last.Index); uploaded++ {
		tip = run[uploaded].Last.Index
	}
	amended := 0
	for amended < len(l.amendments) && l.amendments[amended].Needs <= tip {
		amended++
	}
	changed := !l.bound() && l.change != nil && max(tip, l.quorumIndex(l.change.voters)) >= l.change.through
	awaited := l.head.Tip.Index < l.awaited && l.awaited <= tip
	rested := urgent || awaited || l.now >= l.lastPut+l.FlushInterval || uploaded >= chunksForAHead
	asked := l.rehearsedOver == l.head.Counter
	hasNews := uploaded+amended > 0 || l.changesPeriods()
	renewalDue := l.now >= l.lastPut+l.head.Lease/3
	if due := changed || asked || hasNews && rested || renewalDue; !due {
		return
	}
	if l.mustCheck() {
		l.readHead(l.Heartbeat)
		return
	}

	next, before := l.head.Head, l.head.Settings()
	next.Keep = l.nextKeep()
	next.Manifest = next.Extend(run[:uploaded])
	for _, a := range l.amendments[:amended] {
		next.Manifest = next.Amend(a.Amendment)
	}
	if changed {
		next.Voters, l.change.inDoubt = l.change.voters, true
		next.SetReplicas(l.change.replicas)
	}
	l.renew(next, func() {
		l.uploads.Named(uploaded)
		for _, a := range l.amendments[:amended] {
			a.done(nil)
		}
		l.amendments = slices.Delete(l.amendments, 0, amended)
		if changed {
			l.change = nil
			l.logger.Info("the voters have changed", "voters", next.Voters)
		}
		if s := next.Settings(); s != before {
			l.logger.Info("the cluster has new settings", "replicas", s.Replicas, "retention", s.Retention, "restore_period", s.RestorePeriod, "delete_grace", s.DeleteGrace, "outage_lease", s.OutageLease)
		}
	})
}

// renew puts the head as its holder.
func (l *leader) renew(next head.Head, landed func()) {
	l.lastPut, l.stalledFor = l.now, 0
	if next.Tip == l.log.last() {
		next.Flushed = l.lastLed()
		l.noteTiming(&next)
	}
	next.Disk = l.describeDisk(&next)
	next.Pending = next.Tip.Index - min(l.committed, next.Tip.Index)
	if l.lapsed || !l.leased() {
		next.Lapses, l.lapsed = next.Lapses+1, false
	}
	probe, later := l.newProbe(), l.announcesLater(&next)
	l.putHead(next, 1, func(p *headPut, ok bool) {
		if ok && l == l.leader {
			c := claim{counter: p.head.Counter, tip: next.Tip.Index, leaseEnd: p.firstSent + next.Lease, probe: probe}
			if l.backedAt = l.now; later {
				l.unannounced = &c
				l.recordNow()
			} else {
				l.goBy(c)
			}
			l.uploads.NoteHead(l.now-p.firstSent, next.Lease)
			landed()
		}
	})
}
