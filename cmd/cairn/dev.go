package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/internal/tool/dev"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
)

func devCommand() *cobra.Command {
	var config dev.Config
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run a whole cluster on this machine, with an emulated bucket",
		Long: "Run the emulator and some nodes on loopback, each as its own process, until Ctrl-C.\n\n" +
			"The data is kept from one run to the next. The nodes and the emulator inherit\n" +
			"the environment, so CAIRN_LATENCY=0 makes the bucket instant.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if config.Executable, err = os.Executable(); err != nil {
				return err
			}
			config.Out = cmd.OutOrStdout()
			return dev.Run(cmd.Context(), config)
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&config.Nodes, "nodes", 3, "number of nodes")
	flags.StringVar(&config.Dir, "dir", ".cairn", "directory for the bucket, the nodes' data and the logs")
	flags.IntVar(&config.Port, "port", 2379, "the first node's client port; all other ports are counted from it")
	flags.TextVar(&config.BucketProfile, emulator.ProfileFlag, config.BucketProfile, emulator.ProfileUsage)
	flags.Var((*keyPath)(&config.EncryptionKeyFile), keyFlagName, keyFlagUsage)
	return cmd
}
