package cluster

import (
	"net"
	"os"
	"testing"
)

func TestTheFarEndOfAConnectionIsFound(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	far, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	near, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	if askForInode(far.LocalAddr().(*net.TCPAddr), far.RemoteAddr().(*net.TCPAddr)) == 0 {
		t.Skip("this kernel has no sock_diag")
	}
	if socket := farSocket(near); !hasOpen(os.Getpid(), socket) {
		t.Errorf("this process does not have %q", socket)
	}
}
