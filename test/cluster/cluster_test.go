package cluster

import (
	"bufio"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"
)

// TestMain lets the test binary stand in for cairn, so that the harness is
// tested apart from what it is built to judge.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && (os.Args[1] == "serve" || os.Args[1] == "emulator") {
		standIn()
	}
	if len(os.Args) > 1 && os.Args[1] == "init" {
		return
	}
	os.Exit(m.Run())
}

// standIn echoes on its peer port. Its /greet?address exchanges a line with a peer.
func standIn() {
	flags := flag.NewFlagSet("", flag.PanicOnError)
	values := map[string]*string{}
	for name := range strings.FieldsSeq("listen dir name bucket data-dir client-listen http-listen peer-listen peer-advertise replicas") {
		values[name] = flags.String(name, "", "")
	}
	flags.Parse(os.Args[2:])
	if address := *values["peer-listen"]; address != "" {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			panic(err)
		}
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go io.Copy(conn, conn)
			}
		}()
	}
	http.HandleFunc("/readyz", func(http.ResponseWriter, *http.Request) {})
	http.HandleFunc("/race", func(http.ResponseWriter, *http.Request) { fmt.Println("WARNING: DATA RACE") })
	http.HandleFunc("/greet", func(w http.ResponseWriter, r *http.Request) {
		conn, err := net.Dial("tcp", r.URL.RawQuery)
		if err == nil {
			fmt.Fprintln(conn, "hello")
			_, err = bufio.NewReader(conn).ReadString('\n')
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadGateway)
		}
	})
	panic(http.ListenAndServe(*values["listen"]+*values["http-listen"], nil))
}

func startStandIns(t *testing.T, nodes int) *Cluster {
	c, err := Start(t.Context(), Config{Nodes: nodes, Proxies: true, Binary: os.Args[0], Dir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestCutHoldsOneWayOfOneLinkUntilHealed(t *testing.T) {
	c := startStandIns(t, 3)
	defer c.Close()
	n := c.Nodes()
	greet := func(from, to *Node) error {
		_, err := from.Get(t.Context(), "/greet?"+to.proxyAddress)
		return err
	}
	c.Cut(n[0], n[1])
	held := make(chan error, 1)
	go func() { held <- greet(n[0], n[1]) }()
	if err := errors.Join(greet(n[1], n[0]), greet(n[2], n[1]), greet(n[0], n[2])); err != nil {
		t.Fatal(err)
	}
	select {
	case err := <-held:
		t.Fatal("the cut link answered:", err)
	case <-time.After(300 * time.Millisecond):
	}
	c.Heal()
	if err := <-held; err != nil {
		t.Fatal(err)
	}
}

func TestDeadNodesProxyRefusesUntilItRestarts(t *testing.T) {
	c := startStandIns(t, 1)
	n := c.Nodes()[0]
	n.Pause()
	n.Kill()
	if err := listening(t.Context(), n.proxyAddress); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("dialling a dead node: %v", err)
	}
	if err := errors.Join(n.Start(), n.AwaitReady(t.Context()), listening(t.Context(), n.proxyAddress), c.Close()); err != nil {
		t.Error(err)
	}
}

func TestCloseReportsRacesAndUnaskedExits(t *testing.T) {
	c := startStandIns(t, 2)
	n := c.Nodes()
	if _, err := n[0].Get(t.Context(), "/race"); err != nil {
		t.Fatal(err)
	}
	n[1].process().signal(syscall.SIGKILL)
	<-n[1].process().exited
	report := fmt.Sprint(c.Close())
	if !strings.Contains(report, "n0 crashed or raced") || !strings.Contains(report, "unasked, n1") {
		t.Error("Close reported:", report)
	}
}
