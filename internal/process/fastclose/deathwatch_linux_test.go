package fastclose

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

const serverName = "echo-server"

func TestMain(m *testing.M) {
	RunIfWatcher()
	if os.Args[0] == serverName {
		echo()
	}
	m.Run()
}

// echo serves the listener that it inherits, and hangs up after a client's first line.
func echo() {
	syscall.CloseOnExec(3)
	l := Start(slog.Default()).Wrap(must(net.FileListener(os.NewFile(3, ""))).(*net.TCPListener), Clients)
	for {
		conn := must(l.Accept())
		go func() {
			defer conn.Close()
			line, _ := bufio.NewReader(conn).ReadString('\n')
			io.WriteString(conn, line)
		}()
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("never:", what)
		}
	}
}

// A server's listener stays open in the test's process too, so that the server's
// death alone would not close it.
type server struct {
	*testing.T
	process *os.Process
	watcher int
	client  net.Conn
}

// startServer returns once the watcher holds the listener and the client's connection.
func startServer(t *testing.T) server {
	l := must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	file := must(l.File())
	cmd := exec.CommandContext(t.Context(), "/proc/self/exe")
	cmd.Args, cmd.ExtraFiles = []string{serverName}, []*os.File{file}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	s := server{T: t, process: cmd.Process, client: must(net.Dial("tcp", l.Addr().String()))}
	t.Cleanup(func() { _ = errors.Join(cmd.Wait(), file.Close(), l.Close(), s.client.Close()) })
	eventually(t, "the watcher holds both sockets", func() bool {
		for _, status := range must(filepath.Glob("/proc/[0-9]*/status")) {
			if text, _ := os.ReadFile(status); strings.Contains(string(text), fmt.Sprintf("\nPPid:\t%d\n", s.process.Pid)) {
				fmt.Sscanf(status, "/proc/%d/", &s.watcher)
			}
		}
		return s.held() == 2
	})
	return s
}

// held counts the watcher's sockets, less its line.
func (s server) held() (n int) {
	for _, fd := range must(filepath.Glob(fmt.Sprintf("/proc/%d/fd/[1-9]*", s.watcher))) {
		if target, _ := os.Readlink(fd); strings.HasPrefix(target, "socket:") {
			n++
		}
	}
	return n
}

func (s server) wantEchoAndHangUp() {
	io.WriteString(s.client, "hello\n")
	s.client.SetReadDeadline(time.Now().Add(time.Minute))
	if got, err := io.ReadAll(s.client); string(got) != "hello\n" || err != nil {
		s.Errorf("got %q, %v", got, err)
	}
}

func TestAKilledProcessRefusesClientsThoughItsSocketIsStillOpen(t *testing.T) {
	s := startServer(t)
	s.process.Kill()
	eventually(t, "the port refuses", func() bool {
		conn, err := net.Dial("tcp", s.client.RemoteAddr().String())
		if err == nil {
			conn.Close()
		}
		return errors.Is(err, syscall.ECONNREFUSED)
	})
	eventually(t, "the watcher ends", func() bool { return s.held() == 0 })
}

func TestAClosedConnectionEndsThoughTheWatcherIsPausedAndIsThenLetGo(t *testing.T) {
	s := startServer(t)
	syscall.Kill(s.watcher, syscall.SIGSTOP)
	s.wantEchoAndHangUp()
	syscall.Kill(s.watcher, syscall.SIGCONT)
	s.client.Close()
	eventually(t, "only the listener is held", func() bool { return s.held() == 1 })
}

func TestTheWatchersOwnDeathBreaksNothing(t *testing.T) {
	s := startServer(t)
	syscall.Kill(s.watcher, syscall.SIGKILL)
	eventually(t, "the watcher ends", func() bool { return s.held() == 0 })
	s.wantEchoAndHangUp()
}

func TestAWatcherThatMisfiresBreaksOnlyTheConnectionsThatWereOpen(t *testing.T) {
	s := startServer(t)
	syscall.Kill(s.watcher, parentDeathSignal)
	eventually(t, "the watcher ends", func() bool { return s.held() == 0 })
	address := s.client.RemoteAddr().String()
	eventually(t, "the port takes a client", func() bool {
		conn, err := net.Dial("tcp", address)
		if err == nil {
			s.client = conn
		}
		return err == nil
	})
	defer s.client.Close()
	s.wantEchoAndHangUp()
}

// Linux closes a small process's end of the line at about the time that it sends the
// signal. Either may be all that the watcher has heard, with sockets still on their way.
func TestEitherSignOfADeathIsEnoughEvenForASocketOnItsWay(t *testing.T) {
	for name, die := range map[string]func(watcher *os.Process, line int){
		"the line ends":    func(_ *os.Process, line int) { syscall.Shutdown(line, syscall.SHUT_WR) },
		"the signal comes": func(watcher *os.Process, _ int) { watcher.Signal(parentDeathSignal) },
	} {
		t.Run(name, func(t *testing.T) {
			ends := must(syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_SEQPACKET|syscall.SOCK_CLOEXEC, 0))
			line, theirs := ends[0], os.NewFile(uintptr(ends[1]), "line")
			defer syscall.Close(line)
			watcher := exec.CommandContext(t.Context(), "/proc/self/exe")
			watcher.Args, watcher.Stdin = []string{processName}, theirs
			if err := errors.Join(watcher.Start(), theirs.Close()); err != nil {
				t.Fatal(err)
			}
			must(syscall.Read(line, make([]byte, 1)))

			// The port comes last, behind many messages that the paused watcher has yet to read.
			watcher.Process.Signal(syscall.SIGSTOP)
			w := &Handle{waiting: make(chan watchedSocket, 1)}
			var last net.Listener
			for range 100 {
				last = w.Wrap(must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})), Clients)
				defer last.Close()
				if err := w.sendSockets(line); err != nil {
					t.Fatal(err)
				}
			}
			die(watcher.Process, line)
			watcher.Process.Signal(syscall.SIGCONT)
			if err := watcher.Wait(); err != nil {
				t.Fatal(err)
			}
			// Dialing would not tell, since any process may have been given the port by now.
			fd := must(duplicate(last.(syscall.Conn)))
			defer syscall.Close(fd)
			if must(syscall.GetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_ACCEPTCONN)) != 0 {
				t.Error("the watcher ended, and left the socket listening")
			}
		})
	}
}
