//go:build !linux && !darwin

package wal

func bootID() string { return "" }
