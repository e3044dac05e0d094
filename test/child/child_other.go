//go:build !linux

package child

import "syscall"

// killedWithParent asks for nothing, because only Linux has a parent-death signal.
func killedWithParent() *syscall.SysProcAttr { return nil }
