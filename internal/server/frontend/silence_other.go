//go:build !linux

package frontend

func limitSilence(tcpConn) (stop func()) { return func() {} }

func hasHungUp(tcpConn) bool { return false }
