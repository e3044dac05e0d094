//go:build !linux && !darwin

package birth

import "os"

// Nanos returns 0, since this system does not say when a file was created.
func Nanos(*os.File) int64 { return 0 }
