package main

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/internal/failover"
	"github.com/cairn-kv/cairn/internal/tool/follow"
	"github.com/cairn-kv/cairn/internal/tool/undo"
)

func undoCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "undo PREFIX",
		Short: "Put the keys under a prefix back as they were, in the running cluster",
		Long: "Put the keys under a prefix back as they were at a revision or a time, in the running cluster.\n\n" +
			"It shows what will change, and asks. The past comes from the bucket, so it may have been compacted.\n" +
			"Watchers see ordinary writes. A key that changes after it was shown is left alone, and named.\n" +
			"With --by it takes back only that user's writes, and needs no PREFIX. Without a moment it goes through all the history.\n" +
			"It names the keys that others have changed since, or whose authors the history does not show, and then fails.\n" +
			"If interrupted, run it again with the --revision that its error names.",
		Example: `  cairn undo /registry/configmaps/shop/ --time "10m ago" --bucket s3://my-bucket/prod`,
		Args:    cobra.MaximumNArgs(1),
	}
	source := newBucketFlag(cmd, "bucket", "the cluster's bucket, or a backup of it").withKeys(newKeyFlag(cmd))
	moment := momentFlags(cmd, "put the keys back as they were")
	by := cmd.Flags().String("by", "", "take back only this `user`'s writes since that moment")
	ignoreEnvironment(cmd.Flags(), "by") // where it says how `cairn top` ranks
	cmd.MarkFlagsOneRequired("revision", "time", "by")
	var cluster clientFlags
	cluster.add(cmd.Flags(), "who may read and write the prefix")
	// This lets a script undo. It is off because an undo also drops the good writes since that moment, so someone should
	// read the list first. Give it where nobody else writes to the prefix. See journal/721-undoing-a-mistake.md.
	yes := cmd.Flags().Bool("yes", false, "do not ask")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		ctx, out := cmd.Context(), cmd.OutOrStdout()
		at, err := moment()
		if err != nil {
			return err
		}
		prefix, user, err := prefixAndUser(args, "--by", *by)
		switch {
		case err != nil:
			return err
		case cmd.Flags().Changed("by") && *by == "":
			return errors.New("--by is empty: give a user's name, or leave it out to take back everybody's writes")
		case *by != "":
		case len(args) == 0:
			return errors.New("give the PREFIX of the keys to put back")
		case strings.TrimSpace(prefix) == "" && *yes:
			return errors.New("the prefix is empty, which means every key, so leave out --yes and read the list first")
		}
		past, isBackup, err := source.openAt(cmd, at)
		if err != nil {
			return err
		}
		config, err := cluster.config(ctx)
		if err != nil {
			return err
		}
		if err := follow.Probe(ctx, *config); err != nil {
			return err
		}
		h, err := past.ExistingHead(ctx)
		if err != nil {
			return err
		}
		defer func() {
			if errors.Is(err, failover.ErrOtherCluster) {
				err = fmt.Errorf("--bucket holds cluster %x, but --endpoints lead to another", h.Cluster)
			}
		}()
		config.DialTimeout, config.MaxCallSendMsgSize = undo.CallTimeout, math.MaxInt32 // the nodes say what is too large
		live, err := client.NewFor(h.Cluster, *config)
		if err != nil {
			return err
		}
		defer live.Close()
		plan, err := undo.NewPlan(ctx, undo.Source{Archive: past, IsBackup: isBackup}, live.Client, prefix, user, at)
		if err != nil {
			return err
		}
		defer plan.Close()
		if err := plan.Show(out); err != nil || plan.Changes() == 0 {
			return cmp.Or(err, plan.Incomplete())
		}
		if !*yes && !confirm(cmd, "make these changes") {
			return errors.New("not confirmed, so nothing was changed")
		}
		return plan.Apply(ctx, out)
	}
	return cmd
}
