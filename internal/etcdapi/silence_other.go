//go:build !linux

package etcdapi

func dropWhenSilent(tcpConn) {}

func hasHungUp(tcpConn) bool { return false }
