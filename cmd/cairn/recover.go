package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/cairn-kv/cairn/internal/tool/recovery"
)

func recoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Go on without voters that are gone for good, or rebuild a lost head",
		Long: "Go on without voters that are gone for good, or rebuild a head that is missing, damaged\n" +
			"or rolled back. This may lose the last confirmed writes.\n\n" +
			"First start every node that you still have. Each saves its log in the bucket, which is all\n" +
			"that this command reads. Name the other nodes with --give-up. The command takes the best\n" +
			"log, says what may be lost, and asks. It refuses if the cluster has a leader, or if a node\n" +
			"has neither saved its log nor been named. Afterwards the running nodes take over by themselves.",
		Args: cobra.NoArgs,
	}
	location := newBucketFlag(cmd, "bucket", "the cluster's home").withKeys(newKeyFlag(cmd))
	var options recovery.Options
	flags := cmd.Flags()
	// This lets a script recover. It is off because a recovery may lose confirmed writes, so someone should read the plan first. Give
	// it in drills, or once the plan has been read. The gain was not measured. See journal/80-recovery.md.
	yes := flags.Bool("yes", false, "do not ask")
	cluster := flags.String("cluster", "", "id of the cluster to recover, if the prefix holds objects of several")
	// This gains a cluster that runs again when the better way is closed. It is off because it drops confirmed writes that some disk
	// or node may still have. Give it only when the way that the refusal names cannot be taken. The gain was not measured. See
	// journal/bugs/bug-K2-recover-refuses.md and journal/bugs/bug-O6-the-last-copy.md.
	flags.BoolVar(&options.AcceptLoss, "accept-loss", false, "go on even though the command has named a way that loses less, or writes that may be missing")
	giveUp := flags.StringSlice("give-up", nil, "`names` of the nodes that are gone for good, with commas between; writes that only they hold are lost")
	// This saves waiting out --outage-lease, which takes hours. It is off because nodes that are only cut off would go on confirming
	// writes that are then dropped. Give it once you have seen that they are stopped. See journal/460-the-outage-lease.md.
	flags.BoolVar(&options.AssumeStopped, "assume-stopped", false, "do not wait for the nodes that are given up; if they are running after all, what they go on confirming is lost, and their reads are stale")
	// With an --outage-lease under six hours, this saves the difference. It is off because nodes that are only cut off would answer
	// reads that lack the recovered cluster's writes. Give it if no client can reach them. See journal/bugs/bug-known-N16-a-quorum-that-was-given-up.md.
	flags.BoolVar(&options.AcceptStaleReads, "accept-stale-reads", false, "wait only for the --outage-lease of the nodes that are given up; if they are running, they answer stale reads for up to six hours")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		a, err := location.open(cmd)
		if err != nil {
			return err
		}
		if options.Cluster, err = strconv.ParseUint(cmp.Or(*cluster, "0"), 16, 64); err != nil {
			return fmt.Errorf("--cluster: %w", err)
		}
		if err := a.CheckKeys(cmd.Context()); err != nil {
			return err
		}
		if err := refuseCopy(cmd.Context(), a); err != nil {
			return err
		}
		options.Logger = progressLogger(cmd)
		options.GiveUp = strings.Fields(strings.Join(*giveUp, " "))
		plan, err := recovery.NewPlan(cmd.Context(), a, options)
		if unheard, ok := errors.AsType[*recovery.UnheardError](err); ok {
			return fmt.Errorf("%w.\nIf they are gone for good, make sure that they stay stopped, and give up what only they hold.\n"+
				"If they may be a quorum, this waits six hours or more, unless you add --assume-stopped:\n\n  %s",
				err, commandGivingUp(cmd, append(options.GiveUp, unheard.Nodes...)))
		}
		if err != nil {
			return err
		}
		fmt.Fprint(cmd.OutOrStdout(), plan)
		if !*yes && !confirm(cmd, "recover") {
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

// commandGivingUp returns the command as it was given, but for the nodes that it gives up, in a form that a shell takes.
func commandGivingUp(cmd *cobra.Command, nodes []string) string {
	words := []string{cmd.CommandPath()}
	cmd.Flags().Visit(func(f *pflag.Flag) {
		switch value := f.Value.String(); {
		case f.Name == "give-up" || value == f.DefValue:
		case value == f.NoOptDefVal:
			words = append(words, "--"+f.Name)
		default:
			words = append(words, "--"+f.Name, "'"+strings.ReplaceAll(value, "'", `'\''`)+"'")
		}
	})
	return strings.Join(append(words, "--give-up", strings.Join(nodes, ",")), " ")
}

func confirm(cmd *cobra.Command, deed string) bool {
	fmt.Fprintf(cmd.OutOrStdout(), "Type yes to %s: ", deed)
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
