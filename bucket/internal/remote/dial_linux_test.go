package remote

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

// The test runs itself again with a network and a resolv.conf of its own.
func TestASlowNameIsNotTakenForTheNextInTheSearchList(t *testing.T) {
	const inside = "CAIRN_TEST_OWN_RESOLVER"
	if os.Getenv(inside) == "" {
		conf := filepath.Join(t.TempDir(), "resolv.conf")
		if err := os.WriteFile(conf, []byte("nameserver 127.0.0.1\nsearch ours.test theirs.test\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		run := func(args ...string) ([]byte, error) {
			const script = `ip link set lo up && mount --bind "$0" /etc/resolv.conf && exec "$@"`
			cmd := exec.Command("unshare", append([]string{"--map-root-user", "--mount", "--net", "sh", "-c", script, conf}, args...)...)
			cmd.Env = append(os.Environ(), inside+"=1", "GODEBUG=netdns=go")
			return cmd.CombinedOutput()
		}
		if said, err := run("true"); err != nil {
			t.Skipf("no namespace can be made: %v: %s", err, said)
		}
		if said, err := run(os.Args[0], "-test.run", t.Name()); err != nil {
			t.Errorf("%v\n%s", err, said)
		}
		return
	}
	server, err := net.ListenPacket("udp", "127.0.0.1:53")
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	go answerOursSlowly(server)
	if got, err := newDialer().resolve(t.Context(), "store"); err != nil || len(got) != 1 || got[0].String() != "127.0.0.2" {
		t.Errorf("got %v, %v", got, err)
	}
}

// answerOursSlowly gives 127.0.0.2 for a name in ours.test, and 127.0.0.3 at once for any other.
func answerOursSlowly(server net.PacketConn) {
	for {
		var m dnsmessage.Message
		packet := make([]byte, 1500)
		n, from, err := server.ReadFrom(packet)
		if err != nil || m.Unpack(packet[:n]) != nil {
			return
		}
		q, delay, address := m.Questions[0], time.Duration(0), [4]byte{127, 0, 0, 3}
		if strings.HasSuffix(q.Name.String(), ".ours.test.") {
			delay, address = 2*time.Second, [4]byte{127, 0, 0, 2}
		}
		if m.Response, m.RecursionAvailable = true, true; q.Type == dnsmessage.TypeA {
			m.Answers = []dnsmessage.Resource{{Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}, Body: &dnsmessage.AResource{A: address}}}
		}
		packet, _ = m.Pack()
		time.AfterFunc(delay, func() { server.WriteTo(packet, from) })
	}
}
