//go:build !linux || race

package governor

import "context"

type reserve struct{}

// reserveHugePages does nothing here. The race detector would shadow all that it reserves.
func reserveHugePages() reserve { return reserve{} }

func (reserve) prefault(context.Context) {}
