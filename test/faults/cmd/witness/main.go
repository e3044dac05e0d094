// Command witness records clients' dealings with a cluster that runs elsewhere,
// while someone else breaks it, and checks the record against Cairn's promises.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/bucket/s3"
	"github.com/cairn-kv/cairn/test/faults/check"
	"github.com/cairn-kv/cairn/test/faults/load"
	"github.com/cairn-kv/cairn/test/faults/record"
	"github.com/cairn-kv/cairn/test/faults/truth"
)

// How long a mended cluster has to answer all that it owes, and then to flush.
const (
	finishTimeout = 5 * time.Minute
	flushTimeout  = time.Minute
)

func main() {
	root := &cobra.Command{Use: "witness", SilenceUsage: true}
	root.AddCommand(recordCommand(), checkCommand())
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func recordCommand() *cobra.Command {
	var (
		endpoints []string
		duration  time.Duration
		size      = load.Full
	)
	cmd := &cobra.Command{
		Use:   "record FILE",
		Short: "Load an empty cluster until the time is up or a signal comes; by then every endpoint must be on its way back",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			l, err := load.Start(endpoints, size)
			if err != nil {
				return err
			}
			running, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM)
			select {
			case <-running.Done():
			case <-time.After(duration):
			}
			stop()
			ctx, cancel := context.WithTimeout(cmd.Context(), finishTimeout)
			defer cancel()
			err = l.Finish(ctx)
			rec := l.Close()
			fmt.Println(rec.Summary())
			return errors.Join(err, record.Save(args[0], rec))
		},
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&endpoints, "endpoints", []string{"127.0.0.1:2379"}, "the nodes' client addresses")
	flags.DurationVar(&duration, "for", time.Minute, "how long to keep up the load")
	flags.IntVar(&size.Writes, "writes", size.Writes, "writes tried a second")
	flags.IntVar(&size.Reads, "reads", size.Reads, "reads a second")
	flags.IntVar(&size.Keys, "keys", size.Keys, "number of keys")
	flags.IntVar(&size.ValueBytes, "value-bytes", size.ValueBytes, "mean size of a value")
	flags.IntVar(&size.NarrowWatchers, "watchers", size.NarrowWatchers, "prefix watchers on each endpoint")
	return cmd
}

func checkCommand() *cobra.Command {
	var bucketURL string
	cmd := &cobra.Command{
		Use:   "check FILE",
		Short: "Check a record against the history in FILE.history, which --bucket first reads and saves",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			rec, err := record.Load[record.Record](args[0])
			if err != nil {
				return err
			}
			if bucketURL != "" {
				if err := saveHistory(cmd.Context(), bucketURL, rec, args[0]+".history"); err != nil {
					return err
				}
			}
			history, err := record.Load[record.History](args[0] + ".history")
			if err != nil {
				return err
			}
			fmt.Println(rec.Summary())
			violations := check.Run(rec, history)
			for _, violation := range violations {
				fmt.Println(violation)
			}
			if len(violations) > 0 {
				return errors.New("promises were broken")
			}
			fmt.Printf("Every promise held over %d revisions.\n", len(history))
			return nil
		},
	}
	cmd.Flags().StringVar(&bucketURL, "bucket", "", "the cluster's bucket, still holding all of its history")
	return cmd
}

func saveHistory(ctx context.Context, bucketURL string, rec record.Record, path string) error {
	b, err := s3.Open(ctx, bucketURL)
	if err != nil {
		return err
	}
	var seen int64
	for _, op := range rec.Ops {
		seen = max(seen, op.Revision)
	}
	// What is still missing after that long is for the checks to report as lost.
	reader, deadline := truth.NewReader(b), time.Now().Add(flushTimeout)
	if err := reader.Follow(ctx, func(revision int64) bool { return revision >= seen || time.Now().After(deadline) }); err != nil {
		return err
	}
	return record.Save(path, reader.History)
}
