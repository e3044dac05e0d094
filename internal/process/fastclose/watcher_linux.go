package fastclose

import (
	"maps"
	"os"
	"os/signal"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// line is the watcher's socket to its parent.
const line = 0

// RunIfWatcher returns at once, unless Start made this process. Then it never does.
func RunIfWatcher() {
	if os.Args[0] != processName {
		return
	}
	_ = os.WriteFile("/proc/self/comm", []byte(processName), 0) // or ps would call it "exe"
	// A service manager sends these to every process, and the parent may take a while to stop.
	signal.Ignore(syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP)
	died := make(chan os.Signal, 1)
	signal.Notify(died, parentDeathSignal)

	poll, err := unix.EpollCreate1(0)
	if err != nil {
		os.Exit(1)
	}
	w := &watcher{poll: poll, sockets: map[int]Rank{}}
	go w.dropEnded()
	go func() {
		<-died
		w.shutDownAll()
		// That makes receive take the sockets that are still on the line, and then see its end.
		_ = unix.Shutdown(line, unix.SHUT_RD)
	}()
	// A parent that lives kills the watcher before it closes the line. So the line's end
	// means a death too, and a small parent's can come before the signal. After any other
	// failure the parent may be well, and it is enough to let go.
	if err := w.receive(); err != nil {
		os.Exit(1)
	}
	w.shutDownAll()
	os.Exit(0)
}

type watcher struct {
	poll    int
	mu      sync.Mutex // guards sockets
	sockets map[int]Rank
}

// shutDownAll shuts down every socket that is held, in the order of their ranks.
func (w *watcher) shutDownAll() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, fd := range slices.SortedFunc(maps.Keys(w.sockets), func(a, b int) int { return int(w.sockets[a]) - int(w.sockets[b]) }) {
		_ = unix.Shutdown(fd, unix.SHUT_RDWR)
	}
	clear(w.sockets)
}

// receive takes sockets until the line ends, and then returns nil.
func (w *watcher) receive() error {
	ranks, control := make([]byte, batchMax), make([]byte, unix.CmsgSpace(4*batchMax))
	if _, err := unix.Write(line, []byte{1}); err != nil {
		return err
	}
	for {
		n, controlBytes, _, _, err := unix.Recvmsg(line, ranks, control, 0)
		if err != nil || n == 0 {
			return err
		}
		messages, _ := unix.ParseSocketControlMessage(control[:controlBytes]) // none, if there are no descriptors left
		for _, m := range messages {
			fds, _ := unix.ParseUnixRights(&m)
			for i, fd := range fds {
				w.hold(fd, Rank(ranks[i]))
			}
		}
	}
}

func (w *watcher) hold(fd int, rank Rank) {
	w.mu.Lock()
	defer w.mu.Unlock()
	// It asks for no events, and so hears only of a hang-up or an error.
	if unix.EpollCtl(w.poll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Fd: int32(fd)}) != nil {
		unix.Close(fd)
		return
	}
	w.sockets[fd] = rank
}

// dropEnded lets go of each socket that has been shut down or reset.
func (w *watcher) dropEnded() {
	events := make([]unix.EpollEvent, batchMax)
	for {
		n, err := unix.EpollWait(w.poll, events, -1)
		if err != nil && err != unix.EINTR {
			os.Exit(1)
		}
		w.mu.Lock()
		for _, e := range events[:max(n, 0)] {
			fd := int(e.Fd)
			_ = unix.EpollCtl(w.poll, unix.EPOLL_CTL_DEL, fd, nil) // closing would not, while the parent has a copy
			unix.Close(fd)
			delete(w.sockets, fd)
		}
		w.mu.Unlock()
	}
}
