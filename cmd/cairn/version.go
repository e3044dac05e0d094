package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"
	etcd "go.etcd.io/etcd/api/v3/version"

	"github.com/cairn-kv/cairn/internal/base/version"
)

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print this build's version",
		Args:  cobra.NoArgs,
		Run: func(cmd *cobra.Command, _ []string) {
			fmt.Fprintf(cmd.OutOrStdout(), "cairn %s (etcd API %s, %s, %s/%s)\n", version.String(), etcd.Version, runtime.Version(), runtime.GOOS, runtime.GOARCH)
		},
	}
}
