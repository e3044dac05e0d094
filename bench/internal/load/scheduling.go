package load

import (
	"os"
	"runtime"

	"github.com/cairn-kv/cairn/bench/internal/workload"
)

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

// stockClientRate is added to the rate that is given to FitProcessors when gRPC's stock client is used. It
// stands for the extra processors that this client needs to pass a broadcast to 3,000 connections without
// queueing.
const stockClientRate = 9 * workload.PeakRate

func (g *Generator) fitProcessors(rate float64) {
	if g.StockClient {
		rate += stockClientRate
	}
	FitProcessors(rate)
}
