package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/internal/server/activity"
	"github.com/cairn-kv/cairn/internal/server/operator"
)

func topCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "top",
		Short: "Show the busiest users, addresses, prefixes and keys",
		Long: "Show the busiest users, addresses, prefixes and keys.\n\n" +
			"It measures the whole cluster for a few seconds. Each table begins with the leaders in writes, bytes written, reads, bytes read,\n" +
			"events sent and lag. Only root sees addresses and other users, and nobody sees a key that they may not read.",
		Args: cobra.NoArgs,
	}
	q := newQuestion(cmd)
	var r activity.TopRequest
	period := cmd.Flags().Duration("for", 3*time.Second, "how long to measure, rounded up to whole seconds")
	cmd.Flags().StringVar(&r.By, "by", "", "rank by only one of writes, bytes-written, reads, bytes-read, events and lag")
	cmd.Flags().IntVar(&r.Rows, "rows", 8, "most rows in each table")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		r.Seconds = int((*period + time.Second - 1) / time.Second)
		if err := r.Validate(); err != nil {
			return err
		}
		q.timeout += *period
		top, err := ask(cmd, q, operator.Top, r)
		if err != nil {
			return err
		}
		return q.print(cmd, top)
	}
	return cmd
}

func duCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "du [PREFIX]",
		Short: "Show which prefixes hold the most bytes or keys",
		Long: "Show which prefixes hold the most bytes or keys.\n\n" +
			"It counts the keys under PREFIX as they are now, and their values as clients wrote them. Prefixes end in a slash,\n" +
			"and one that holds nothing but a longer one is left out. It takes the right to read all of PREFIX.",
		Args: cobra.MaximumNArgs(1),
	}
	q := newQuestion(cmd)
	var r activity.UsageRequest
	cmd.Flags().StringVar(&r.By, "by", "bytes", "rank by bytes or keys")
	cmd.Flags().IntVar(&r.Rows, "rows", 20, "most prefixes to show")
	cmd.Flags().IntVar(&r.Depth, "depth", 0, "most slashes that a row has past PREFIX (default: any number)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) > 0 {
			r.Prefix = []byte(args[0])
		}
		if err := r.Validate(); err != nil {
			return err
		}
		usage, err := ask(cmd, q, operator.Usage, r)
		if err != nil {
			return err
		}
		return q.print(cmd, usage)
	}
	return cmd
}
