//go:build !linux

package main

import "syscall"

// choosePortLate does nothing, because only Linux has the option.
func choosePortLate(string, string, syscall.RawConn) error { return nil }
