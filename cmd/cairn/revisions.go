package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/internal/storage/archive/revisions"
)

// takingRevisions adds a flag to a command that starts a history at revisions of its own.
func takingRevisions(cmd *cobra.Command) *cobra.Command {
	const name = "accept-shared-revisions"
	accept := cmd.Flags().Bool(name, false, "if the object revisions is out of reach, choose revisions at random; a watcher that comes from another restore may then miss changes")
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *accept {
			cmd.SetContext(revisions.AcceptChance(cmd.Context()))
		}
		err := run(cmd, args)
		if errors.Is(err, revisions.ErrUnclaimed) {
			return fmt.Errorf("%w. Run this again. If that object is out of reach for good, add --%s: see docs/operate/backup.md", err, name)
		}
		return err
	}
	return cmd
}
