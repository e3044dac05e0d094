//go:build !linux || race

package governor

// reserveHugePages does nothing here. The race detector would shadow all that it reserves.
func reserveHugePages() {}
