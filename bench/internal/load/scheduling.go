package load

import (
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cairn-kv/cairn/bench/internal/workload"
)

// sleepPrecisely sleeps in the kernel. Go's own timers wake from epoll, which
// counts in whole milliseconds: as long as a whole write should take.
func sleepPrecisely(d time.Duration) {
	for left := unix.NsecToTimespec(int64(d)); d > 0 && unix.Nanosleep(&left, &left) == unix.EINTR; {
	}
}

// bulkRate is the rate to fit processors to for work that is not paced.
const bulkRate = 12 * workload.PeakRate

// FitProcessors gives this process about twice the processors that rate writes a
// second keep busy, unless the environment sets GOMAXPROCS. With many more, Go
// spends most of its time waking idle ones, and latency doubles (journal/51).
func FitProcessors(rate float64) {
	fit := min(4+int(rate/workload.PeakRate), runtime.NumCPU())
	if now := runtime.GOMAXPROCS(0); os.Getenv("GOMAXPROCS") == "" && (fit < now-1 || fit > now+1) {
		runtime.GOMAXPROCS(fit)
	}
}

// stockClientRate is the rate whose processors are as many as gRPC's client needs
// beyond the lean one, to pass a broadcast to 3,000 connections without a queue.
const stockClientRate = 9 * workload.PeakRate

// A broadcast wakes every connection at once, and the answers to writes queue behind it. So a larger
// audience than the usual one gets more processors: see journal/645-four-times-on-one-machine.md.
const connectionsFree, connectionsPerProcessor = 3000, 1500

func (g *Generator) fitProcessors(rate float64) {
	if g.StockClient {
		rate += stockClientRate
	} else {
		rate = min(rate, bulkRate*2/3)
	}
	FitProcessors(rate + workload.PeakRate*float64(max(0, g.connections-connectionsFree))/connectionsPerProcessor)
}
