package main

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/internal/tool/authors"
)

func logCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "log [PREFIX]",
		Short: "Show who changed the keys under a prefix, when and why",
		Long: "Show who changed the keys under a prefix, when and why.\n\n" +
			"It reads the bucket, so it needs no running node, and shows compacted history too. Each line has a revision, its time,\n" +
			"the cause, the user, the size of the value and the key, oldest first. It never shows a value.",
		Example: `  cairn log /registry/configmaps/shop/ --since "10m ago" --user deployer --bucket s3://my-bucket/prod`,
		Args:    cobra.MaximumNArgs(1),
	}
	source := newBucketFlag(cmd, "bucket", "the cluster's bucket, or a backup of it").withKeys(newKeyFlag(cmd))
	var log authors.Log
	flags := cmd.Flags()
	flags.Var(boundValue{&log.Since}, "since", `the first revision or time to show, such as 1234, 2027-01-31T09:30:00Z or "10m ago"`)
	flags.Var(boundValue{&log.Until}, "until", "the last revision or time to show")
	flags.StringVar(&log.User, "user", "", "show only this user's changes")
	ignoreEnvironment(flags, "user") // where it says who signs in
	// This gains output that a program can read. It is off because people read a table more easily. Give it in scripts.
	// See journal/811-switches-that-had-no-page.md.
	flags.BoolVar(&log.AsJSON, "json", false, "print a line of JSON for each change")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		since, until := log.Since, log.Until
		switch {
		case flags.Changed("user") && log.User == "":
			return errors.New("--user is empty: leave it out to see everybody's changes")
		case until.Revision != 0 && since.Revision > until.Revision, !until.Time.IsZero() && since.Time.After(until.Time):
			return errors.New("--since is later than --until")
		}
		prefix, user, err := prefixAndUser(args, "--user", log.User)
		if err != nil {
			return err
		}
		log.Prefix, log.User, log.Out, log.Notes = []byte(prefix), user, cmd.OutOrStdout(), cmd.ErrOrStderr()
		a, copied, err := source.openEither(cmd)
		if err != nil {
			return err
		} else if copied == nil {
			if err := log.PrintCluster(cmd.Context(), a); err != nil {
				return err
			}
			return log.Finish(cmd.Context())
		}
		stretches, damage, err := copied.Stretches(cmd.Context())
		for _, s := range stretches {
			if err == nil {
				err = log.PrintStretch(cmd.Context(), s.Archive, s.Manifest)
			}
		}
		if err == nil {
			err = log.Finish(cmd.Context())
		}
		return errors.Join(append(damage, err)...)
	}
	return cmd
}

// prefixAndUser reads the PREFIX among args, and the value of a flag that names a user. Either may be empty.
func prefixAndUser(args []string, flag, name string) (prefix, user string, err error) {
	if prefix = strings.Join(args, ""); prefix != "" {
		prefix, err = unquoted("PREFIX", prefix)
	}
	if name != "" && err == nil {
		user, err = unquoted(flag, name)
	}
	if name != "" && user == "" && err == nil {
		err = fmt.Errorf("%s is empty", flag)
	}
	return prefix, user, err
}

// A boundValue is a flag's revision or time.
type boundValue struct{ *authors.Bound }

func (boundValue) Type() string   { return "moment" }
func (boundValue) String() string { return "" }

func (b boundValue) Set(text string) error {
	revision, notNumber := strconv.ParseInt(strings.TrimSpace(text), 10, 64)
	if notNumber == nil && revision > 0 {
		*b.Bound = authors.Bound{Revision: revision}
		return nil
	}
	at, err := parseTime(text, time.Now())
	if err != nil {
		at, err = parseTime(text+" ago", time.Now()) // as journalctl and kubectl are used
	}
	if err != nil || notNumber == nil {
		return errors.New(`write a revision, a time with its zone, as in 2027-01-31T09:30:00Z, or one such as "10m ago"`)
	}
	*b.Bound = authors.Bound{Time: at}
	return nil
}
