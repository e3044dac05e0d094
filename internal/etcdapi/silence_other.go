//go:build !linux

package etcdapi

import "net"

func dropWhenSilent(*net.TCPConn) {}
