package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/internal/tool/recovery"
)

func recoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Go on without voters that are gone for good, or rebuild a lost head",
		Long: "Go on without voters that are gone for good, or rebuild a head that is missing, damaged\n" +
			"or rolled back. This may lose the last confirmed writes.\n\n" +
			"First start every node that you still have, and leave it running. (One that finds the\n" +
			"head lost saves its log in the bucket, and exits.) The command takes the\n" +
			"best log among them, or else the bucket alone, says what may be lost, and asks. It refuses\n" +
			"if the cluster has a leader. Afterwards the running nodes take over by themselves.",
		Args: cobra.NoArgs,
	}
	location := newBucketFlag(cmd, "bucket", "the cluster's home")
	var options recovery.Options
	flags := cmd.Flags()
	// This lets a script recover. It is off because a recovery may lose confirmed writes, so someone should read the plan first. Give
	// it in drills, or once the plan has been read. The gain was not measured. See journal/80-recovery.md.
	yes := flags.Bool("yes", false, "do not ask")
	cluster := flags.String("cluster", "", "id of the cluster to recover, if the prefix holds objects of several")
	// This gains a cluster that runs again when the better way is closed. It is off because it drops confirmed writes that some disk
	// or node may still have. Give it only when the nodes that the refusal names are gone for good. The gain was not measured. See
	// journal/bug-K2-recover-refuses.md and journal/bug-O6-the-last-copy.md.
	flags.BoolVar(&options.AcceptLoss, "accept-loss", false, "go on even though the command has named a way that loses less")
	flags.StringVar(&options.Listen, "reply-listen", "", "address for the nodes' replies (default: any port, on the route to them)")
	flags.StringVar(&options.Advertise, "reply-advertise", "", "address that the nodes dial to reply (default: --reply-listen)")
	peerTLSFlags(flags, &options.TLS)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		a, err := location.open(cmd)
		if err != nil {
			return err
		}
		if options.Cluster, err = strconv.ParseUint(cmp.Or(*cluster, "0"), 16, 64); err != nil {
			return fmt.Errorf("--cluster: %w", err)
		}
		if err := refuseCopy(cmd.Context(), a); err != nil {
			return err
		}
		options.Logger = progressLogger(cmd)
		plan, err := recovery.NewPlan(cmd.Context(), a, options)
		if err != nil {
			return err
		}
		fmt.Fprint(cmd.OutOrStdout(), plan)
		if !*yes && !confirm(cmd) {
			return errors.New("not confirmed, so nothing was changed")
		}
		h, err := plan.Apply(cmd.Context())
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Recovered. The cluster goes on from revision %d, with any node that is running or starts.\n", h.Tip.Revision)
		return nil
	}
	return cmd
}

func confirm(cmd *cobra.Command) bool {
	fmt.Fprint(cmd.OutOrStdout(), "Type yes to recover: ")
	typed := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n') // no input is no
		typed <- line
	}()
	select {
	case line := <-typed:
		return strings.TrimSpace(line) == "yes"
	case <-cmd.Context().Done():
		return false
	}
}
