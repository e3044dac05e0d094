//go:build !linux

package etcdapi

func dropWhenSilent(tcpConn) {}
