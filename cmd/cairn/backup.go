package main

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/internal/tool/backup"
)

const (
	// defaultBackupRetention leaves time to notice a mistake that was made before a holiday.
	defaultBackupRetention = 7 * 24 * time.Hour
	// scrapeTimeout frees what a caller of --http-listen holds without using it.
	scrapeTimeout = 10 * time.Second
)

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup",
		Short: "Keep a second copy of a cluster in another bucket",
		Long: "Keep a second copy of a cluster in another bucket, region or cloud.\n\n" +
			"It only reads the source, checks all that it copies, and never overwrites an object.\n" +
			"It reports a revision only once it has read back all that a restore of it needs,\n" +
			"and copies a damaged object again while the source has it.\n" +
			"It may be killed at any time. Run again, it copies only what is new.\n" +
			"No node serves a backup: `cairn restore` makes a cluster from it.",
		Args: cobra.NoArgs,
	}
	keys := newKeyFlag(cmd)
	source := newBucketFlag(cmd, "bucket", "the cluster's bucket").withKeys(keys)
	destination := newBucketFlag(cmd, "to", "where the backup is kept").withKeys(keys)
	// This keeps the copy seconds behind. It is off because the command then never exits. Turn it on for a
	// service, and leave it off for a job that runs on a schedule. See journal/720-a-second-copy.md.
	follow := cmd.Flags().Bool("follow", false, "go on copying new writes until stopped")
	retention := cmd.Flags().Duration("keep", defaultBackupRetention, "how far back the backup can restore; 0 deletes nothing, and needs no right to")
	// This gains the metric of the lag. It is off because no port is safe to assume. Give it with --follow. See journal/720-a-second-copy.md.
	listen := cmd.Flags().String("http-listen", "", "address for /metrics")
	// This lets a job run less often than the source drops its history. It is off because --keep then promises moments that
	// are not there. Give it if the moments near each run are enough. See journal/bugs/bug-a-daily-backup-has-gaps.md.
	allowGaps := cmd.Flags().Bool("allow-gaps", false, "let a single run succeed though the source has dropped revisions since the last, which can then never be restored")
	var checkRate int64
	sizeFlag(cmd.Flags(), &checkRate, "check-rate", backup.DefaultCheckRate, "with --follow, how much of the backup is read again each second, to find damage")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		ctx := cmd.Context()
		if *retention < 0 {
			return errors.New("--keep must not be negative")
		}
		if checkRate <= 0 {
			return errors.New("--check-rate must be positive")
		}
		from, err := source.open(cmd)
		if err != nil {
			return err
		}
		to, options, err := destination.openBucket(cmd)
		if err != nil {
			return err
		}
		copier, err := backup.NewCopier(ctx, from, to, options)
		if err != nil {
			return err
		}
		copier.CheckRate = checkRate
		if *listen != "" {
			listener, err := net.Listen("tcp", *listen)
			if err != nil {
				return fmt.Errorf("--http-listen: %w", err)
			}
			server := http.Server{Handler: promhttp.HandlerFor(copier.Metrics(), promhttp.HandlerOpts{}), ReadTimeout: scrapeTimeout, WriteTimeout: scrapeTimeout}
			defer server.Close()
			go func() { _ = server.Serve(listener) }() // until Close
		}
		if *follow {
			options.Logger.Info("following the source; no revision is reported until the backup has been read back")
			copier.Follow(ctx, *retention)
			return nil
		}
		err = copier.Once(ctx)
		if errors.Is(err, backup.ErrNotStored) && *retention > 0 && copier.Expire(ctx, *retention) == nil { // it may have been full
			err = copier.Once(ctx)
		}
		if err != nil {
			return errors.Join(err, copier.NewGap())
		}
		fmt.Fprintf(cmd.OutOrStdout(), "the backup reaches revision %d\n", copier.Revision())
		if err := copier.Expire(ctx, *retention); err != nil {
			fmt.Fprintf(cmd.ErrOrStderr(), "Warning: %v. If the destination forbids deleting, give --keep 0.\n", err)
		}
		err = reportFindings(cmd, copier.Findings())
		if gap := copier.NewGap(); gap != nil && !*allowGaps {
			err = errors.Join(err, fmt.Errorf("%w. Use --follow, run more often than the source's --retention and --restore-period drop history, or give --allow-gaps", gap))
		}
		return err
	}
	return cmd
}

// reportFindings fails if damage remains.
func reportFindings(cmd *cobra.Command, f backup.Findings) error {
	out := cmd.ErrOrStderr()
	fmt.Fprintf(out, "All that a restore of that revision needs has been read back, and is sound. This run has read %d bytes of the backup.\n", f.ReadBytes)
	if f.Unread > 0 {
		fmt.Fprintf(out, "It has not read %d chunks and snapshots that only earlier moments need: `cairn verify` reads them all.\n", f.Unread)
	}
	if len(f.Damage) == 0 {
		return nil
	}
	return fmt.Errorf("the backup has damage that could not be mended, so some earlier moments may be lost: run `cairn verify`.\n%w", errors.Join(f.Damage...))
}
