// Package prefetch asks the processor for memory that will soon be read. Unlike a read, that does not wait,
// so other work goes on while the memory arrives. It changes no answer. Go has no such instruction
// outside its runtime, hence the assembly. On other processors than amd64 and arm64 it does nothing.
package prefetch

import "unsafe"

// bytesMax is as much as is asked for at once. The processor finds the rest of something longer by itself.
const bytesMax = 1 << 10

// Object asks for what p points to, if anything.
func Object[T any](p *T) {
	if p != nil {
		lines(unsafe.Pointer(p), unsafe.Sizeof(*p))
	}
}

// As is Object for as many bytes as a Whole has. They need not exist: asking for memory never faults.
func As[Whole, T any](p *T) {
	if p != nil {
		lines(unsafe.Pointer(p), unsafe.Sizeof(*new(Whole)))
	}
}

// Slice asks for the first elements of s.
func Slice[T any](s []T) {
	if len(s) > 0 {
		lines(unsafe.Pointer(&s[0]), min(uintptr(len(s))*unsafe.Sizeof(s[0]), bytesMax))
	}
}
