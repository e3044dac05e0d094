package archive

// NoteBuffer counts memory that is on its way to or from the bucket, until done is called.
func (a *Archive) NoteBuffer(bytes int64) (done func()) {
	a.buffered.Add(bytes)
	return func() { a.buffered.Add(-bytes) }
}

// BufferBytes returns what has been noted, the tables that are cached, and the memory that is kept for the next chunks.
func (a *Archive) BufferBytes() int64 {
	bytes := a.buffered.Load() + a.tables.size()
	for range len(a.packers) {
		p := a.packers.get()
		bytes += p.bytes()
		a.packers.keep(p)
	}
	for range len(a.objects) {
		object := a.objects.get()
		bytes += int64(cap(object))
		a.objects.keep(object)
	}
	return bytes
}

// DropSpareBuffer lets go of one chunk's memory. Called now and then, it makes those that are kept follow the load.
func (a *Archive) DropSpareBuffer() {
	a.packers.get()
	a.objects.get()
}
