package dev_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/s3"
	"github.com/cairn-kv/cairn/internal/tool/dev"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
)

// TestMain lets the test binary stand in for the cairn command, with nodes that
// do nothing but write to the bucket as they stop.
func TestMain(m *testing.M) {
	commands := map[string]func(context.Context) error{"dev": runDev, "emulator": runEmulator, "serve": runNode, "init": succeed, "adopt": succeed}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		os.Exit(m.Run())
	}
	ctx, _ := signal.NotifyContext(context.Background(), os.Interrupt)
	if err := commands[os.Args[1]](dev.WithParent(ctx)); err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
}

func succeed(context.Context) error { return nil }

func argument(flag string) string { return os.Args[slices.Index(os.Args, flag)+1] }

func runDev(ctx context.Context) error {
	port, _ := strconv.Atoi(argument("--port"))
	return dev.Run(ctx, dev.Config{Executable: os.Args[0], Dir: argument("--dir"), Nodes: 2, Port: port, Out: os.Stdout})
}

func runEmulator(ctx context.Context) error {
	// The latency is the time in which an emulator that stops too soon would do so.
	server, err := emulator.Open(argument("--dir"), emulator.Settings{Latency: emulator.Exactly(200 * time.Millisecond)})
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", argument("--listen"))
	if err != nil {
		return err
	}
	return server.Serve(ctx, listener)
}

func runNode(ctx context.Context) error {
	if argument("--name") == os.Getenv("BROKEN_NODE") {
		return errors.New("this node is broken")
	}
	b, err := s3.Open(context.Background(), argument("--bucket"))
	if err != nil {
		return err
	}
	go http.ListenAndServe(argument("--http-listen"), http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	<-ctx.Done()
	_, err = b.Put(context.Background(), argument("--name"), nil, bucket.Condition{})
	return err
}

// A run is one process of dev, in a process group of its own as at a terminal.
type run struct {
	*testing.T
	cmd   *exec.Cmd
	dir   string
	lines *bufio.Scanner
	said  []string
	// Every descendant inherits the other end of this pipe.
	family *os.File
}

// freePort draws from below the range that the kernel hands out.
func freePort(t *testing.T) int {
	for range 100 {
		port := 10_000 + rand.N(20_000)
		if !slices.ContainsFunc([]int{-1, 0, 1, 2, 10, 11, 12}, func(offset int) bool {
			listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port+offset))
			return err != nil || listener.Close() != nil
		}) {
			return port
		}
	}
	t.Fatal("no free ports")
	return 0
}

func start(t *testing.T, port int, env ...string) *run {
	family, member, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer member.Close()
	r := &run{T: t, dir: t.TempDir(), family: family}
	r.cmd = exec.CommandContext(t.Context(), os.Args[0], "dev", "--dir", r.dir, "--port", strconv.Itoa(port))
	r.cmd.Env, r.cmd.ExtraFiles = append(os.Environ(), env...), []*os.File{nil, member} // a node's own extra file is the first
	r.cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	out, err := r.cmd.StdoutPipe()
	if err = errors.Join(err, r.cmd.Start()); err != nil {
		t.Fatal(err)
	}
	r.lines = bufio.NewScanner(out)
	return r
}

// await returns the fields of the next line that contains text.
func (r *run) await(text string) []string {
	r.Helper()
	for r.lines.Scan() {
		if r.said = append(r.said, r.lines.Text()); strings.Contains(r.lines.Text(), text) {
			return strings.Fields(r.lines.Text())
		}
	}
	r.Fatalf("dev ended without saying %q:\n%s", text, strings.Join(r.said, "\n"))
	return nil
}

// wantEnd waits until no process is left, and checks who wrote to the bucket.
func (r *run) wantEnd(status int, flushed ...string) {
	r.Helper()
	defer r.family.Close()
	r.family.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := io.ReadAll(r.family); err != nil {
		r.Fatalf("a process is left: %v", err)
	}
	if r.cmd.Wait(); r.cmd.ProcessState.ExitCode() != status {
		r.Errorf("dev ended with %v, want status %d", r.cmd.ProcessState, status)
	}
	for _, name := range flushed {
		if _, err := os.Stat(filepath.Join(r.dir, "emulator", emulator.Bucket, "dev%2F"+name)); err != nil {
			r.Errorf("%s did not reach the bucket as it stopped: %v", name, err)
		}
	}
}

func (r *run) signal(pid int, s syscall.Signal) {
	r.Helper()
	if err := syscall.Kill(pid, s); err != nil {
		r.Fatal(err)
	}
}

func TestNodesStopBeforeTheEmulatorAndNothingIsLeft(t *testing.T) {
	for s, status := range map[syscall.Signal]int{syscall.SIGINT: 0, syscall.SIGKILL: -1} {
		t.Run(s.String(), func(t *testing.T) {
			t.Parallel()
			r := start(t, freePort(t))
			r.await("Ready")
			r.signal(-r.cmd.Process.Pid, s)
			r.wantEnd(status, "node1", "node2")
		})
	}
}

func TestAKilledNodeReturnsAndAPausedOneStillStops(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	t.Parallel()
	r := start(t, freePort(t))
	for i, s := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		pid, err := strconv.Atoi(r.await(fmt.Sprint("node", i+1))[2])
		if err != nil {
			t.Fatal(err)
		}
		r.signal(pid, s)
	}
	r.await("node2 is back")
	r.signal(r.cmd.Process.Pid, syscall.SIGINT)
	r.wantEnd(0, "node1", "node2")
}

func TestANodeThatFailsEndsTheRunWithItsReason(t *testing.T) {
	t.Parallel()
	r := start(t, freePort(t), "BROKEN_NODE=node2")
	r.await("this node is broken")
	r.wantEnd(1, "node1")
}

func TestATakenPortIsNamed(t *testing.T) {
	port := freePort(t)
	taken, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port+11))
	if err != nil {
		t.Fatal(err)
	}
	defer taken.Close()
	r := start(t, port)
	r.await(taken.Addr().String())
	r.wantEnd(1)
}
