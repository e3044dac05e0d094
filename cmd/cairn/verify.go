package main

import (
	"fmt"

	"github.com/spf13/cobra"
)

func verifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify",
		Short: "Check a bucket from end to end",
		Long: "Check a bucket from end to end.\n\n" +
			"It replays all of the retained history, compares every chunk, index and snapshot\n" +
			"with the result, and names each object that is missing or wrong. It only reads,\n" +
			"and is safe beside a running cluster. It needs memory for the live data.",
		Args: cobra.NoArgs,
	}
	source := newBucketFlag(cmd, "bucket", "the bucket to check")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		a, err := source.open(cmd)
		if err != nil {
			return err
		}
		warnOfRollback(cmd, a)
		report, err := a.Verify(cmd.Context())
		out := cmd.OutOrStdout()
		for _, damage := range report.Damaged {
			fmt.Fprintln(out, damage)
		}
		if err != nil {
			return err
		}
		fmt.Fprintf(out, "history through revision %d: %d chunks, %d indexes and %d snapshots are sound\n",
			report.Head.Tip.Revision, report.Chunks, report.Indexes, report.Snapshots)
		if report.Gone > 0 {
			fmt.Fprintf(out, "%d more were deleted by the cluster before they could be checked\n", report.Gone)
		}
		if n := len(report.Damaged); n > 0 {
			return fmt.Errorf("damaged objects: %d", n)
		}
		return nil
	}
	return cmd
}
