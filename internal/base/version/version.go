// Package version says which build of Cairn this is.
package version

import "runtime/debug"

// release is set by the linker where the build cannot see the repository, as in
// a container.
var release string

// String returns the release or, failing that, the version that Go derived from
// the commit.
func String() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
