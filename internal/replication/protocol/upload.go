package protocol

import (
	"errors"
	"sort"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// All uploads share one link to the bucket. If every chunk of a large backlog went
// at once, none would arrive until nearly all had, the flushed tip would stand
// still, and the lease's renewal would queue behind them. So the chunks in flight
// must fit a window, which follows the speed of the link: it is about as much as
// goes up in the time of an uploadTarget. All sizes here are entry.Record's Size.

const (
	// uploadsMax bounds the chunks that are cut but not yet named, and so what one
	// put adds to the head.
	uploadsMax = 48
	// The window is at least one part in windowMinShare of ChunkBytes. Below that
	// the requests would cost more than the bytes.
	windowMinShare = 32
	// The window grows to at most windowSlack times what is in flight, so that a
	// light load does not open it further than the link has been tried.
	windowSlack = 4
)

// An uploader cuts the log into chunks, and sends them.
type uploader struct {
	cut     entry.Position // where the next chunk starts
	cutAt   MonoTime
	uploads []*upload // in order, from the flushed tip to cut

	window     int64
	uploadTook time.Duration // the last that succeeded
	uploadSize int64         // of that one
	headTook   time.Duration // the last put of the head, which stands for the bucket's latency
}

type upload struct {
	after   entry.Position
	records []entry.Record
	spilled *head.Chunk // has the records instead, unless it is nil
	size    int64
	started MonoTime

	inFlight int
	cancels  []func() // for the copies that were sent since none was in flight
	failures int
	collided bool // the store has refused a copy for overlapping another, and might so refuse them all
	retryAt  MonoTime
	chunk    *head.Chunk // once it is up
}

// uploading returns the size of the chunks that are being built or sent.
func (l *leader) uploading() (size int64) {
	for _, u := range l.uploads {
		if u.chunk == nil && u.inFlight > 0 {
			size += u.size
		}
	}
	return size
}

// hasRoom reports whether a chunk may be sent. One that is larger than the window goes alone.
func (l *leader) hasRoom(size int64) bool {
	uploading := l.uploading()
	return uploading == 0 || uploading+size <= l.window
}

// hasRoomForSpilled is hasRoom for a chunk that is read from the disk. The window alone would allow more than a backlog of those in memory.
func (l *leader) hasRoomForSpilled(size int64) bool {
	return l.hasRoom(size) && l.uploading() < l.BacklogBytes
}

func (l *leader) mayResend(u *upload) bool {
	if u.spilled != nil {
		return l.hasRoomForSpilled(u.size)
	}
	return l.hasRoom(u.size)
}

// resend sends failed chunks again, oldest first, and reports whether all that
// are cut are now up or on their way.
func (l *leader) resend() bool {
	oldest := true
	for _, u := range l.uploads {
		switch {
		case u.chunk != nil:
			continue
		case u.inFlight == 0:
			if l.now < u.retryAt || !oldest && !l.mayResend(u) {
				return false
			}
			l.send(u)
		case u.inFlight == 1 && oldest:
			// One request that hangs would hold up all the chunks behind it, so it gets a
			// second beside it. A huge entry may well be slow, and is not built twice.
			if l.now >= u.retryAt && u.size <= l.chunkSizeMax() && !u.collided {
				l.send(u)
			}
		}
		oldest = false
	}
	return true
}

func (l *leader) cutChunks(urgent bool) {
	for l.cut != l.log.last() && len(l.uploads) < uploadsMax {
		end := l.chunkEnd()
		full := end < l.log.last().Index || l.log.bytesAfter(l.cut.Index) >= l.ChunkBytes
		due := full || l.waited(l.cut.Index) >= l.FlushInterval || urgent && l.now >= l.cutAt+l.Heartbeat || l.cut.Index < l.awaited
		size := l.log.size(end) - l.log.size(l.cut.Index)
		if !due || !l.hasRoom(size) {
			return
		}
		u := &upload{after: l.cut, records: l.log.records(l.cut.Index, end), size: size, started: l.now}
		l.uploads = append(l.uploads, u)
		l.cut, l.cutAt = l.log.position(end), l.now
		l.send(u)
	}
}

// chunkSizeMax is the most that a chunk of several entries can come to.
func (c *Config) chunkSizeMax() int64 { return min(2*c.ChunkBytes, c.UploadBytes/2) }

// chunkEnd returns the last entry of the next chunk, which has at least one. Neither
// its entries nor what they replaced exceed ChunkBytes, and two such chunks fit the window.
func (l *leader) chunkEnd() entry.Index {
	first, last := l.cut.Index+1, l.log.last().Index
	tooLarge := func(end entry.Index) bool {
		bytes, size := l.log.offset(end)-l.log.offset(l.cut.Index), l.log.size(end)-l.log.size(l.cut.Index)
		return bytes > l.ChunkBytes || size-bytes > l.ChunkBytes || size > l.window/2
	}
	if !tooLarge(last) {
		return last
	}
	return first + entry.Index(sort.Search(int(last-first), func(i int) bool { return tooLarge(first + 1 + entry.Index(i)) }))
}

func (l *leader) send(u *upload) {
	if u.inFlight == 0 {
		u.cancels = nil
	}
	u.inFlight++
	// On a slow link a second copy would only take half of it from the first.
	u.retryAt = l.now + max(l.BucketTimeout, 2*l.uploadTook)
	sent := l.now
	done := func(c head.Chunk, err error) {
		took := l.now - sent
		if u.chunk == nil && (err == nil || took > l.uploadTarget()) {
			l.fitWindow(u.size, took)
		}
		u.inFlight--
		switch {
		case u.chunk != nil: // the other copy won
		case err != nil:
			u.failures++
			u.collided = u.collided || errors.Is(err, bucket.ErrConflict)
			u.retryAt = l.now + l.backoff(u.failures)
			l.logger.Debug("an upload failed", "after", u.after, "error", err)
		default:
			u.chunk, u.records, l.uploadTook, l.uploadSize = &c, nil, took, u.size
			u.cancel()
		}
	}
	if u.spilled != nil {
		u.cancels = append(u.cancels, l.env.PutSpilled(l.epoch, u.after, *u.spilled, done))
	} else {
		u.cancels = append(u.cancels, l.env.PutChunk(l.epoch, u.after, u.records, done))
	}
}

// cancelUploads frees the memory of chunks that no head will name. They may hang, and this process may soon send the same entries in another epoch.
func (l *leader) cancelUploads() {
	for _, u := range l.uploads {
		u.cancel()
	}
}

func (u *upload) cancel() {
	for _, cancel := range u.cancels {
		cancel()
	}
}

// uploadTarget is how long an upload takes when the window is right. A bucket that
// is slow to answer anything needs a wider window, not a narrower one.
func (l *leader) uploadTarget() time.Duration { return l.BucketTimeout + l.headTook }

// fitWindow rescales the share of the window that an upload had, by how its time
// compares with the target. A whole window of quick uploads doubles it.
func (l *leader) fitWindow(size int64, took time.Duration) {
	target := l.uploadTarget()
	scale := float64(target) / float64(max(took, target/2))
	fitted := l.window + int64(float64(min(size, l.window))*(scale-1))
	l.setWindow(min(fitted, max(l.window, windowSlack*l.uploading())))
}

// noteRenewal narrows the window if uploads may be what made a put of the head
// slow. The lease lapses once two in a row each take half of it.
func (l *leader) noteRenewal(took time.Duration) {
	l.headTook = min(took, l.head.Lease/2)
	if took > l.head.Lease*2/5 {
		l.setWindow(l.window / 2)
	}
}

func (l *leader) setWindow(size int64) {
	l.window = min(max(size, l.ChunkBytes/windowMinShare), l.UploadBytes)
}
