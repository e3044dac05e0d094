//go:build !linux

package pace

import "errors"

// Read works only on Linux.
func Read() (Reading, error) { return Reading{}, errors.ErrUnsupported }
