// Command bench measures Cairn, etcd, or anything else that speaks etcd's API,
// under a fleet scheduler's load, and checks every answer. See README.md.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"
)

// gcPercent makes the generator's collections too rare to show in a p99.
const gcPercent = 400

func main() {
	log.SetFlags(log.Ltime)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if err := rootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "bench:", err)
		os.Exit(1)
	}
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "bench",
		Short:         "Measure a store under a fleet scheduler's load, and check every answer",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddCommand(loadCommand(), fleetCommand(), targetCommand(), compareCommand(), failoverCommand(), deadCommand(), idleCommand(), idleClientsCommand(), leaseHoldersCommand(),
		heartbeatsCommand(), overloadCommand(), callsCommand(), stormCommand(), retentionCommand(), outageCommand(), emptyCommand(), plotCommand(), relayCommand(), spreadCommand(),
		sampleCommand(), mergeCommand())
	return root
}
