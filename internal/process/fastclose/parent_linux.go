package fastclose

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cairn-kv/cairn/internal/base/wait"
)

const (
	// processName is the watcher's os.Args[0], by which RunIfWatcher recognises it.
	processName = "cairn-deathwatch"
	// parentDeathSignal is what Linux sends the watcher when its parent dies. It is a real-time signal, so
	// that no operator or service manager sends it by accident.
	parentDeathSignal = syscall.Signal(50)

	// Sockets are sent in batches, so that many clients that connect at once wake the watcher only a few
	// times. Linux allows at most 253 descriptors in one message.
	sendInterval = 100 * time.Millisecond
	batchMax     = 128
)

// Start runs this program again as the watcher, until Stop. The program's main function must begin with
// RunIfWatcher. If the watcher fails, that is only logged.
func Start(logger *slog.Logger) *Handle {
	ctx, cancel := context.WithCancel(context.Background())
	h := &Handle{pending: make(chan watchedSocket, pendingMax), cancel: cancel}
	h.running.Go(func() {
		// The watcher is signaled when the thread that started it ends, so that thread must live as long as the
		// watcher.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		if err := h.run(ctx); ctx.Err() == nil {
			logger.Warn("going on without the deathwatch: others will be slower to notice if this process is killed", "error", err)
		}
	})
	return h
}

func (h *Handle) run(ctx context.Context) error {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("socketpair: %w", err)
	}
	control, theirs := ends[0], os.NewFile(uintptr(ends[1]), "control")
	defer unix.Close(control)
	watcher := exec.CommandContext(ctx, "/proc/self/exe")
	watcher.Args, watcher.Env, watcher.Dir, watcher.Stdin = []string{processName}, []string{"GOMAXPROCS=2"}, "/", theirs
	// The watcher gets a process group of its own, so that it survives a signal to the parent's group.
	watcher.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: parentDeathSignal, Setpgid: true}
	err = watcher.Start()
	theirs.Close()
	if err != nil {
		return err
	}
	// These run before the control socket is closed, which the watcher would take for the death of its parent.
	defer watcher.Wait()
	defer watcher.Process.Kill()

	if n, err := unix.Read(control, make([]byte, 1)); n != 1 {
		return errors.Join(errors.New("it never became ready"), err)
	}
	for {
		if err := wait.Sleep(ctx, sendInterval); err != nil {
			return err
		}
		if err := h.sendSockets(control); err != nil {
			return err
		}
	}
}

// sendSockets sends copies of the pending sockets to the watcher. A message carries the descriptors, and
// its data is one byte for each: the socket's rank.
func (h *Handle) sendSockets(control int) error {
	for len(h.pending) > 0 {
		var copies []int
		var ranks []byte
		for len(h.pending) > 0 && len(copies) < batchMax {
			next := <-h.pending
			if fd, err := duplicate(next.socket); err == nil { // it fails if the socket has been closed
				copies, ranks = append(copies, fd), append(ranks, byte(next.rank))
			}
		}
		if len(copies) == 0 {
			continue
		}
		err := unix.Sendmsg(control, ranks, unix.UnixRights(copies...), nil, unix.MSG_NOSIGNAL)
		for _, fd := range copies {
			unix.Close(fd)
		}
		if err != nil {
			return fmt.Errorf("sendmsg: %w", err)
		}
	}
	return nil
}

func duplicate(socket syscall.Conn) (copied int, err error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	closed := raw.Control(func(fd uintptr) { copied, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	return copied, errors.Join(closed, err)
}
