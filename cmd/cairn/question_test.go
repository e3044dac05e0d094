package main

import (
	"io"
	"net"
	"strings"
	"testing"
)

func TestAQuestionInTheClearToANodeWithTLSNamesTheFlag(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	go func() {
		for {
			conn, err := l.Accept()
			if err != nil {
				return
			}
			// A port with TLS hangs up on a caller without it.
			conn.(*net.TCPConn).CloseWrite()
			io.Copy(io.Discard, conn)
			conn.Close()
		}
	}()
	root := rootCommand()
	root.SetOut(io.Discard)
	root.SetArgs([]string{"du", "--endpoints", l.Addr().String(), "--timeout", "1m"})
	if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), "give --cacert") {
		t.Errorf("the command ended with %v", err)
	}
}
