package archive

// A freeList holds a bounded number of values for reuse, so that reading gigabytes leaves
// little garbage. It never blocks.
type freeList[T any] chan T

// get returns a value from the list, or the zero T if the list is empty.
func (s freeList[T]) get() (reused T) {
	select {
	case reused = <-s:
	default:
	}
	return reused
}

func (s freeList[T]) put(reused T) (kept bool) {
	select {
	case s <- reused:
		return true
	default:
		return false
	}
}

// buffers is the pool of download buffers of one call.
type buffers struct {
	free freeList[[]byte]
	// A free buffer of up to shareBytes may be reused for any download. A larger one is reused
	// only for a download of at least half its size. Otherwise every buffer would in time
	// become as large as the largest object.
	shareBytes int64
}

func (a *Archive) newBuffers() buffers {
	return buffers{make(freeList[[]byte], a.opts.Parallelism), a.opts.transferBytes() / int64(a.opts.Parallelism)}
}

// get returns a buffer with room for the given number of bytes.
func (b buffers) get(bytes int64) []byte {
	reused := b.free.get()
	if room := int64(cap(reused)); bytes <= room && room <= max(b.shareBytes, 2*bytes) {
		return reused
	}
	return make([]byte, bytes+min(bytes/8, b.shareBytes)) // the next may be a little larger
}

func (b buffers) put(buffer []byte) { b.free.put(buffer) }
