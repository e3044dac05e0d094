package upload

import "time"

// All uploads share one link to the bucket. If every chunk of a large backlog went at once, none would arrive until
// nearly all had, the flushed tip would stand still, and the lease's renewal would queue behind them. So the chunks in
// flight must fit a window, which follows the speed of the link: it is about as much as goes up in the target time.

const (
	// The window is at least one part in windowMinShare of ChunkBytes. Below that
	// the requests would cost more than the bytes.
	windowMinShare = 32
	// The window grows to at most windowSlack times what is in flight, so that a
	// light load does not open it further than the link has been tried.
	windowSlack = 4
)

// link is what a Queue has learned of the way to the bucket.
type link struct {
	Config
	window   int64
	took     time.Duration // by the last upload that succeeded
	tookFor  int64         // the bytes of that one,
	tookAt   time.Duration // and when it ended
	headTook time.Duration // by the last put of the head, which stands for the bucket's latency
}

// LastLanded returns when the last upload succeeded, and how long that took.
func (k *link) LastLanded() (at, took time.Duration) { return k.tookAt, k.took }

// HeadTook returns how long the last put of the head took.
func (k *link) HeadTook() time.Duration { return k.headTook }

// Latency returns how long it takes to name a chunk: its own put, the put of the head that is then under way, and
// the next. It returns 0 if uploads take so much longer than the head that the link is what limits them.
func (k *link) Latency(headTakes time.Duration) time.Duration {
	if k.took-headTakes >= k.Timeout/2 {
		return 0
	}
	return k.took + 2*headTakes
}

// ChunkSizeMax is the largest chunk of several entries that suits the link now. Two of them fit the window.
func (k *link) ChunkSizeMax() int64 { return k.window / 2 }

// target is how long an upload takes when the window is right. A bucket that
// is slow to answer anything needs a wider window, not a narrower one.
func (k *link) target() time.Duration { return k.Timeout + k.headTook }

// expected returns how long an upload of so many bytes should take, or 0 if none has succeeded yet.
func (k *link) expected(bytes int64) time.Duration {
	return k.took * time.Duration(max(1, bytes/max(1, k.tookFor)))
}

// fit rescales the share of the window that an upload had, by how its time compares
// with the target. A whole window of quick uploads doubles it.
func (k *link) fit(bytes int64, took time.Duration, inFlight int64) {
	target := k.target()
	scale := float64(target) / float64(max(took, target/2))
	fitted := k.window + int64(float64(min(bytes, k.window))*(scale-1))
	k.setWindow(min(fitted, max(k.window, windowSlack*inFlight)))
}

func (k *link) setWindow(bytes int64) {
	k.window = min(max(bytes, k.ChunkBytes/windowMinShare), k.WindowBytesMax)
}
