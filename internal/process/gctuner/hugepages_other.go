//go:build !linux || race

package gctuner

import "context"

type reserve struct{}

// reserveHugePages does nothing outside Linux. Nor does it under the race detector, which would allocate
// shadow memory for all that is reserved.
func reserveHugePages() reserve { return reserve{} }

func (reserve) prefault(context.Context, func() bool) {}
