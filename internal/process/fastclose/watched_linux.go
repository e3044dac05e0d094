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
	// processName is the watcher's first argument, which is how it knows itself.
	processName = "cairn-deathwatch"
	// parentDeathSignal is a real-time signal, which nobody sends by habit.
	parentDeathSignal = syscall.Signal(50)

	// Sockets go over in batches, so that a crowd that connects wakes the watcher seldom.
	handoverInterval = 100 * time.Millisecond
	batchMax         = 128
)

// Start runs this program again as a watcher, until Stop. Its main function
// must begin with RunIfWatcher. Failures are only logged.
func Start(logger *slog.Logger) *Handle {
	ctx, cancel := context.WithCancel(context.Background())
	w := &Handle{waiting: make(chan watchedSocket, waitingMax), arrived: make(chan struct{}, 1), cancel: cancel}
	w.running.Go(func() {
		// The watcher is signaled when the thread that started it ends.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		if err := w.run(ctx); ctx.Err() == nil {
			logger.Warn("going on without the deathwatch: others will be slower to notice if this process is killed", "error", err)
		}
	})
	return w
}

func (w *Handle) run(ctx context.Context) error {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("socketpair: %w", err)
	}
	line, theirs := ends[0], os.NewFile(uintptr(ends[1]), "line")
	defer unix.Close(line)
	watcher := exec.CommandContext(ctx, "/proc/self/exe")
	watcher.Args, watcher.Env, watcher.Dir, watcher.Stdin = []string{processName}, []string{"GOMAXPROCS=2"}, "/", theirs
	// In a group of its own, it outlives a signal to ours.
	watcher.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: parentDeathSignal, Setpgid: true}
	err = watcher.Start()
	if theirs.Close(); err != nil {
		return err
	}
	// These run before the line is closed, which the watcher would take for a death.
	defer watcher.Wait()
	defer watcher.Process.Kill()

	if n, err := unix.Read(line, make([]byte, 1)); n != 1 {
		return errors.Join(errors.New("it never became ready"), err)
	}
	for err == nil {
		select {
		case <-w.arrived:
		case <-ctx.Done():
		}
		if err = wait.Doze(ctx, handoverInterval); err == nil {
			err = w.sendSockets(line)
		}
	}
	return err
}

// sendSockets sends the sockets that wait. A message is a rank for each.
func (w *Handle) sendSockets(line int) error {
	for len(w.waiting) > 0 {
		var copies []int
		var ranks []byte
		for len(w.waiting) > 0 && len(copies) < batchMax {
			next := <-w.waiting
			if fd, err := duplicate(next.socket); err == nil { // or else it has been closed
				copies, ranks = append(copies, fd), append(ranks, byte(next.rank))
			}
		}
		if len(copies) == 0 {
			continue
		}
		err := unix.Sendmsg(line, ranks, unix.UnixRights(copies...), nil, unix.MSG_NOSIGNAL)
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
