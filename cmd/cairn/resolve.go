package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/internal/format/requestid"
)

func resolveCommand() *cobra.Command {
	var cluster clientFlags
	var timeout time.Duration
	cmd := &cobra.Command{
		Use:   "resolve REQUEST-ID",
		Short: "Learn whether a write with an unknown outcome was applied",
		Long: "Learn whether a write with an unknown outcome was applied.\n\n" +
			"It prints \"committed at revision N\" or \"never\". Both are final: after \"never\",\n" +
			"a copy of the write that is still on its way is refused.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
			defer cancel()
			config, err := cluster.config(ctx)
			if err != nil {
				return err
			}
			answer, err := resolve(ctx, *config, args[0])
			if err == nil {
				_, err = fmt.Fprintln(cmd.OutOrStdout(), answer)
			}
			return err
		},
	}
	cluster.add(cmd.Flags(), "who sent the write")
	cmd.Flags().DurationVar(&timeout, "timeout", 30*time.Second, "how long to keep trying")
	return cmd
}

func resolve(ctx context.Context, config clientv3.Config, id string) (answer string, err error) {
	if _, err := requestid.ParseID(id); err != nil {
		return "", err
	}
	c, err := client.New(config)
	if err != nil {
		return "", err
	}
	defer c.Close()
	switch revision, err := c.Resolve(ctx, client.ID(id)); {
	case errors.Is(err, client.ErrTooOld):
		return "", errors.New("too old to know: look for the write in its key's history instead")
	case err != nil:
		return "", fmt.Errorf("no answer from %v: %s", config.Endpoints, status.Convert(err).Message())
	case revision == 0:
		return "never", nil
	default:
		return fmt.Sprintf("committed at revision %d", revision), nil
	}
}
