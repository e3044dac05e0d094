//go:build !linux || race

package gctuner

// reserveHugePages does nothing outside Linux. Nor does it under the race detector, which would allocate
// shadow memory for all that is reserved.
func reserveHugePages() {}
