//go:build !linux || race

package governor

// useHugePages does nothing here. The race detector would shadow all that it reserves.
func useHugePages() {}
