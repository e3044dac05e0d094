//go:build !linux

package etcdapi

func setUserTimeout(tcpConn) {}

func hasHungUp(tcpConn) bool { return false }
