package etcdapi

import "net"

// ServePipe serves gRPC on connections that are not TCP's, so that a test can run in a synctest bubble.
func (s *Server) ServePipe(l net.Listener) { s.servePipe(l, func() error { return nil }) }
