package main

import (
	"context"
	"net"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/bench/internal/relay"
)

func relayCommand() *cobra.Command {
	var address string
	cmd := &cobra.Command{
		Use:   "relay",
		Short: "Serve the floor: no log, no replicas, no history",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return err
			}
			server := relay.NewServer()
			context.AfterFunc(cmd.Context(), server.Stop)
			return server.Serve(listener)
		},
	}
	cmd.Flags().StringVar(&address, "listen", "127.0.0.1:2379", "address to serve on")
	return cmd
}
