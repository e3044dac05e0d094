package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/identity"
	"github.com/cairn-kv/cairn/internal/storage/archive/revisions"
	"github.com/cairn-kv/cairn/internal/storage/archive/verify"
	"github.com/cairn-kv/cairn/internal/tool/authors"
	"github.com/cairn-kv/cairn/internal/tool/backup"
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
	source := newBucketFlag(cmd, "bucket", "the bucket or backup to check").withKeys(newKeyFlag(cmd))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		a, copied, err := source.openEither(cmd)
		if err != nil {
			return err
		}
		if copied != nil {
			return verifyBackup(cmd, copied)
		}
		if err = verifyBucket(cmd, a, verifyCluster); head.IsLoss(err) {
			return err
		}
		return errors.Join(err, checkNewest(cmd, a))
	}
	return cmd
}

func verifyBackup(cmd *cobra.Command, copied *backup.Backup) error {
	stretches, damage, err := copied.Stretches(cmd.Context())
	err = errors.Join(append(damage, err)...)
	if spare := copied.CheckSpare(cmd.Context()); errors.Is(spare, bucket.ErrNotFound) {
		fmt.Fprintln(cmd.OutOrStdout(), "the backup has no head.spare, which the next run of `cairn backup` puts")
	} else {
		err = errors.Join(err, spare)
	}
	for i, s := range stretches {
		if i > 0 {
			fmt.Fprintf(cmd.OutOrStdout(), "the backup has a gap between revisions %d and %d\n", stretches[i-1].Tip.Revision, s.Floor.Revision)
		}
		fmt.Fprintf(cmd.OutOrStdout(), "the backup holds revisions %d to %d, the last written at %s\n",
			max(s.Floor.Revision, 1), s.Tip.Revision, s.Written().UTC().Format(time.RFC3339))
		switch etcd, _ := authors.SourceOf(cmd.Context(), s.Archive, s.Manifest); { // what follows names any damage
		case etcd.Importing() && i+1 == len(stretches):
			err = errors.Join(err, backup.ErrImporting)
		case etcd.Importing():
			fmt.Fprintln(cmd.OutOrStdout(), "those are from before the switch from etcd, and cannot be restored")
		case etcd.SwitchedAt > s.Floor.Revision:
			fmt.Fprintf(cmd.OutOrStdout(), "those before revision %d, the switch from etcd, cannot be restored\n", etcd.SwitchedAt)
		}
		if failed := verifyBucket(cmd, s.Archive, verify.Archive); errors.Is(failed, backup.ErrExpired) && i+1 < len(stretches) {
			fmt.Fprintln(cmd.OutOrStdout(), "those expired before they could be checked")
		} else {
			err = errors.Join(err, failed)
		}
	}
	return err
}

// verifyCluster is verify.Archive, and also checks the objects that no head names and no backup has.
func verifyCluster(ctx context.Context, a *archive.Archive) (verify.Report, error) {
	report, err := verify.Archive(ctx, a)
	if err != nil {
		return report, err
	}
	for _, outcome := range []error{identity.Verify(ctx, a, report.Head.Cluster), revisions.Verify(ctx, a, report.Head.Cluster)} {
		if damage, isDamage := errors.AsType[*archive.DamageError](outcome); isDamage {
			report.Damaged = append(report.Damaged, damage)
		} else {
			err = errors.Join(err, outcome)
		}
	}
	return report, err
}

func verifyBucket(cmd *cobra.Command, a *archive.Archive, check func(context.Context, *archive.Archive) (verify.Report, error)) error {
	report, err := check(cmd.Context(), a)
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
		fmt.Fprintf(out, "%d more had expired or been replaced before they could be checked\n", report.Gone)
	}
	if n := len(report.Damaged); n > 0 {
		return fmt.Errorf("damaged objects: %d", n)
	}
	return nil
}
