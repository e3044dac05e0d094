package main

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/cairn-kv/cairn/bench/internal/load"
	"github.com/cairn-kv/cairn/bench/internal/relay"
	"github.com/cairn-kv/cairn/internal/base/wait"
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
			var requests atomic.Int64
			server := relay.NewServer(grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
				requests.Add(1)
				return handle(ctx, request)
			}))
			go func() {
				for wait.Sleep(cmd.Context(), time.Second) == nil {
					load.FitProcessors(float64(requests.Swap(0)))
				}
			}()
			context.AfterFunc(cmd.Context(), server.Stop)
			return server.Serve(listener)
		},
	}
	cmd.Flags().StringVar(&address, "listen", "127.0.0.1:2379", "address to serve on")
	return cmd
}
