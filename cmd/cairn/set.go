package main

import (
	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/internal/server/operator"
)

func setCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set [NAME=VALUE...]",
		Short: "Show or change the cluster's settings while it runs",
		Long: "Show or change the cluster's settings while it runs.\n\n" +
			"The names are replicas, retention, restore-period, delete-grace, outage-lease, quota-backend-bytes and log-level.\n" +
			"A value overrides that flag on every node, also after restarts, until it is unset. All of one command's changes\n" +
			"are made, or none. With no arguments it only shows the settings. Once authentication is on, only root may use it.",
		Example: "  cairn set retention=24h quota-backend-bytes=20GiB\n  cairn set --unset retention",
	}
	q := newQuestion(cmd)
	var r operator.SetRequest
	cmd.Flags().StringSliceVar(&r.Unset, "unset", nil, "`names` of settings that the nodes' flags are to decide again")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		r.Assignments = args
		if err := r.Validate(); err != nil {
			return err
		}
		var all operator.Settings
		if len(r.Assignments)+len(r.Unset) == 0 {
			all, err = ask(cmd, q, operator.ShowSettings, struct{}{})
		} else {
			all, err = ask(cmd, q, operator.Set, r)
		}
		if err != nil {
			return err
		}
		return q.print(cmd, all)
	}
	return cmd
}
