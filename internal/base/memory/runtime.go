package memory

// programBytes allows for the executable's own pages, which Go's runtime does not count.
const programBytes = 32 << 20

// RuntimeLimit returns how much of memoryBytes Go's runtime may take, while mappedBytes are held
// outside its heap. The runtime's limit is soft, so a tenth of the memory is left for what is
// allocated during a collection, and for the kernel.
func RuntimeLimit(memoryBytes, mappedBytes int64) int64 {
	return max(memoryBytes-memoryBytes/10-programBytes-mappedBytes, memoryBytes/2)
}

// LiveBytesMax returns how much of memoryBytes may hold live objects. It leaves an eighth for
// garbage. With that much room, the collector marks about six bytes for each that is allocated.
func LiveBytesMax(memoryBytes int64) int64 { return RuntimeLimit(memoryBytes, 0) - memoryBytes/8 }
