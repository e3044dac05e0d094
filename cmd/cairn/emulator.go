package main

import (
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/internal/tool/emulator"
)

func emulatorCommand() *cobra.Command {
	var address, dir string
	var profile emulator.Profile
	settings := emulator.Defaults()
	cmd := &cobra.Command{
		Use:   "emulator",
		Short: "Run an S3 server with S3's latency, errors and throttling",
		Long: "Run an S3 server for development and tests, with a bucket named " + emulator.Bucket + ".\n\n" +
			"It accepts any credentials. docs/reference/emulator.md shows how to inject faults while it runs.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if profile != "" {
				link := settings.BytesPerSecond
				settings = profile.Settings()
				settings.BytesPerSecond = link
			}
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return err
			}
			defer listener.Close()
			server, err := emulator.Open(dir, settings)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "serving s3://%s?endpoint=http://%s from %s\n", emulator.Bucket, listener.Addr(), dir)
			return server.Serve(cmd.Context(), listener)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&address, "listen", "127.0.0.1:9000", "address to serve on")
	flags.StringVar(&dir, "dir", ".cairn/emulator", "directory that holds the buckets")
	flags.TextVar(&settings.Latency, "latency", settings.Latency, "`span` of time added to each request, or 0")
	flags.Float64Var(&settings.FailureRate, "failure-rate", settings.FailureRate, "share of requests that are answered 500")
	// A limit shows how a cluster fares on a narrow link to its bucket. It is off because it would slow every other use. Give it to
	// try such a link. It gains no speed, so there is no figure. See journal/115-a-slow-link-to-the-bucket.md.
	flags.IntVar(&settings.BytesPerSecond, "bytes-per-second", 0, "speed of a link that all requests share, in each direction, or 0 for no limit")
	flags.TextVar(&profile, emulator.ProfileFlag, profile, emulator.ProfileUsage)
	cmd.MarkFlagsMutuallyExclusive(emulator.ProfileFlag, "latency")
	cmd.MarkFlagsMutuallyExclusive(emulator.ProfileFlag, "failure-rate")
	return cmd
}
