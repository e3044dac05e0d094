//go:build !linux

package frontend

func setUserTimeout(tcpConn) {}

func hasHungUp(tcpConn) bool { return false }
