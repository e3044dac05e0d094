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

// controlFD is the watcher's end of the control socket, which it is given as its standard input.
const controlFD = 0

// RunIfWatcher returns at once in an ordinary process. In a process that Start made, it runs the watcher
// and never returns.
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
		// This makes receive read the sockets that are still in transit, and then return.
		_ = unix.Shutdown(controlFD, unix.SHUT_RD)
	}()
	// A parent that stops cleanly kills the watcher before it closes the control socket. So the end of that
	// socket also means that the parent has died, and for a small parent it can come before the signal. After
	// any other error the parent may be alive, so the watcher exits without shutting anything down.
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

// receive tells the parent that the watcher is ready, and then receives sockets. It returns nil when the
// control socket ends.
func (w *watcher) receive() error {
	ranks, control := make([]byte, batchMax), make([]byte, unix.CmsgSpace(4*batchMax))
	if _, err := unix.Write(controlFD, []byte{1}); err != nil {
		return err
	}
	for {
		n, controlBytes, _, _, err := unix.Recvmsg(controlFD, ranks, control, 0)
		if err != nil || n == 0 {
			return err
		}
		messages, _ := unix.ParseSocketControlMessage(control[:controlBytes]) // there are none if the watcher has run out of descriptors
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
	// With no events asked for, epoll reports only a hang-up or an error.
	if unix.EpollCtl(w.poll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Fd: int32(fd)}) != nil {
		unix.Close(fd)
		return
	}
	w.sockets[fd] = rank
}

// dropEnded closes the watcher's copy of each socket that has been shut down or reset.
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
			_ = unix.EpollCtl(w.poll, unix.EPOLL_CTL_DEL, fd, nil) // closing fd would not remove it while the parent has a copy
			unix.Close(fd)
			delete(w.sockets, fd)
		}
		w.mu.Unlock()
	}
}
