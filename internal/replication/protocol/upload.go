package protocol

import (
	"sort"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// All uploads share one link to the bucket. If every chunk of a large backlog were sent
// at once, none would arrive until nearly all had. The flushed tip would stand still, and
// the lease's renewal would queue behind them. So the chunks in flight must fit a window,
// which follows the speed of the link: it is about as much as can be uploaded in
// Config.uploadTarget. All sizes in this file are those of entry.Record.Size.

const (
	// uploadsMax bounds the chunks that are cut but not yet named in the head, and so
	// how many one put adds to it.
	uploadsMax = 48
	// The window is at least ChunkBytes/windowMinShare. With smaller chunks than that,
	// the requests would cost more than the bytes.
	windowMinShare = 32
	// The window grows to at most windowSlack times the size in flight, so that a
	// light load cannot open it far beyond what the link has been shown to carry.
	windowSlack = 4
)

// An uploader is the part of a leader that cuts the log into chunks and uploads them.
type uploader struct {
	cut     entry.Position // the next chunk starts after this position
	cutAt   MonoTime       // when the last chunk was cut
	uploads []*upload      // in order, from the flushed tip to cut

	window     int64
	uploadTook time.Duration // how long the last successful upload took
	headTook   time.Duration // how long the last put of the head took: the bucket's latency
}

// An upload is one chunk on its way to the bucket.
type upload struct {
	after   entry.Position
	records []entry.Record
	size    int64
	started MonoTime

	inFlight int      // copies of the request
	cancels  []func() // for the copies sent since inFlight was last 0
	failures int
	retryAt  MonoTime    // when to send another copy
	chunk    *head.Chunk // nil until the upload has succeeded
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

// hasRoom reports whether the window has room for a chunk of that size. A chunk that is
// larger than the whole window is sent when no other is in flight.
func (l *leader) hasRoom(size int64) bool {
	uploading := l.uploading()
	return uploading == 0 || uploading+size <= l.window
}

// resend sends failed chunks again, oldest first. It reports whether every chunk that has
// been cut is now uploaded or in flight.
func (l *leader) resend() bool {
	oldest := true
	for _, u := range l.uploads {
		switch {
		case u.chunk != nil:
			continue
		case u.inFlight == 0:
			if l.m.now < u.retryAt || !oldest && !l.hasRoom(u.size) {
				return false
			}
			l.send(u)
		case u.inFlight == 1 && oldest:
			// If the oldest request hangs, it holds up all later chunks, so it is hedged with a
			// second. The exception is one huge entry, which is slow anyway and costly to copy.
			if l.m.now >= u.retryAt && u.size <= l.m.chunkSizeMax() {
				l.send(u)
			}
		}
		oldest = false
	}
	return true
}

// cutChunks cuts and sends each chunk that is full or due, while the window has room.
func (l *leader) cutChunks(urgent bool) {
	for l.cut != l.m.log.last() && len(l.uploads) < uploadsMax {
		end := l.chunkEnd()
		full := end < l.m.log.last().Index || l.m.log.bytesAfter(l.cut.Index) >= l.m.ChunkBytes
		due := full || l.waited(l.cut.Index) >= l.uploadDelay() || urgent && l.m.now >= l.cutAt+l.m.Heartbeat
		size := l.m.log.size(end) - l.m.log.size(l.cut.Index)
		if !due || !l.hasRoom(size) {
			return
		}
		u := &upload{after: l.cut, records: l.m.log.records(l.cut.Index, end), size: size, started: l.m.now}
		l.uploads = append(l.uploads, u)
		l.cut, l.cutAt = l.m.log.position(end), l.m.now
		l.send(u)
	}
}

// chunkEnd returns the index of the next chunk's last entry. A chunk has at least one entry.
// It takes more as long as neither its entries nor the values that they replaced exceed
// ChunkBytes, and its size is at most half of the window.
func (l *leader) chunkEnd() entry.Index {
	first, last := l.cut.Index+1, l.m.log.last().Index
	tooLarge := func(end entry.Index) bool {
		bytes, size := l.m.log.offset(end)-l.m.log.offset(l.cut.Index), l.m.log.size(end)-l.m.log.size(l.cut.Index)
		return bytes > l.m.ChunkBytes || size-bytes > l.m.ChunkBytes || size > l.window/2
	}
	if !tooLarge(last) {
		return last
	}
	return first + entry.Index(sort.Search(int(last-first), func(i int) bool { return tooLarge(first + 1 + entry.Index(i)) }))
}

// send sends one copy of an upload.
func (l *leader) send(u *upload) {
	if u.inFlight == 0 {
		u.cancels = nil
	}
	u.inFlight++
	u.retryAt = l.m.now + l.m.uploadHedgeDelay(l.uploadTook)
	sent := l.m.now
	cancel := l.m.env.PutChunk(l.m.epoch, u.after, u.records, func(c head.Chunk, err error) {
		took := l.m.now - sent
		if u.chunk == nil && (err == nil || took > l.m.uploadTarget(l.headTook)) {
			l.fitWindow(u.size, took)
		}
		u.inFlight--
		switch {
		case u.chunk != nil: // the other copy won
		case err != nil:
			u.failures++
			u.retryAt = l.m.now + l.m.backoff(u.failures)
			l.m.logger.Debug("an upload failed", "after", u.after, "error", err)
		default:
			u.chunk = &c
			u.records = nil
			l.uploadTook = took
			for _, cancel := range u.cancels {
				cancel()
			}
		}
	})
	u.cancels = append(u.cancels, cancel)
}

// fitWindow resizes the window after an upload. The part of the window that the upload used
// is scaled by uploadTarget/took, but at most doubled. So a whole window of quick uploads
// doubles the window.
func (l *leader) fitWindow(size int64, took time.Duration) {
	target := l.m.uploadTarget(l.headTook)
	scale := float64(target) / float64(max(took, target/2))
	fitted := l.window + int64(float64(min(size, l.window))*(scale-1))
	l.setWindow(min(fitted, max(l.window, windowSlack*l.uploading())))
}

// noteRenewal records how long a put of the head took. If the put was slow, uploads may have
// crowded it out, so the window is halved.
func (l *leader) noteRenewal(took time.Duration) {
	l.headTook = min(took, headLatencyMax(l.m.head.Lease))
	if took > slowRenewal(l.m.head.Lease) {
		l.setWindow(l.window / 2)
	}
}

func (l *leader) setWindow(size int64) {
	l.window = min(max(size, l.m.ChunkBytes/windowMinShare), l.m.UploadBytes)
}
