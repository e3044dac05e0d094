package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/internal/base/size"
	"github.com/cairn-kv/cairn/internal/base/stray"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/kv/limit"
	"github.com/cairn-kv/cairn/internal/server/operator"
)

func limitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "limit",
		Short: "Set, list and remove limits on prefixes and users",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return errors.New("say which: cairn limit set, cairn limit list or cairn limit remove")
		},
	}
	cmd.AddCommand(limitSetCommand(), limitListCommand(), limitRemoveCommand())
	return cmd
}

var measureUsages = [limit.Measures]string{
	limit.Bytes:        "most that the prefix's keys and values may hold, as in 10GB",
	limit.Keys:         "most keys that the prefix may have",
	limit.Reserve:      "what the prefix may hold even when the store is full",
	limit.Writes:       "most puts, and a user's grants of leases, in a second",
	limit.WrittenBytes: "most bytes that are put in a second",
	limit.ReadBytes:    "most bytes that reads and watches are sent in a second",
}

func limitSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set",
		Short: "Limit a prefix or a user, or reserve room for a prefix",
		Long: "Limit a prefix or a user, or reserve room for a prefix.\n\n" +
			"Limits that are not named stay as they are. A write that would pass a size is refused. A call that would pass a rate\n" +
			"waits, for five seconds at most, and a watch falls behind but misses nothing. A deletion always passes.",
		Args: cobra.NoArgs,
	}
	q := newLimitQuestion(cmd)
	var change operator.LimitChange
	for m := range limit.Measures {
		cmd.Flags().Var(amountValue{m, &change.Amounts[m]}, m.String(), measureUsages[m])
	}
	period := cmd.Flags().Duration("for", 0, "how long these limits last, after which those that they replace come back (default: until they are removed)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if change.ForMillis = period.Milliseconds(); cmd.Flags().Changed("for") && change.ForMillis <= 0 {
			return errors.New("--for must be over 0: leave it out for a limit that lasts")
		}
		return q.change(cmd, change)
	}
	return cmd
}

func limitRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "remove", Short: "Remove the limits on a prefix or a user", Args: cobra.NoArgs}
	q := newLimitQuestion(cmd)
	only := cmd.Flags().StringSlice("only", nil, "remove only these of "+strings.Join(limit.MeasureNames[:], ", "))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		names := limit.MeasureNames[:]
		if cmd.Flags().Changed("only") {
			names = *only
		}
		if len(names) == 0 {
			return errors.New("--only is empty: leave it out to remove all")
		}
		var change operator.LimitChange
		for _, name := range names {
			m, err := limit.ParseMeasure(name)
			if err != nil {
				return fmt.Errorf("--only: %w", err)
			}
			change.Amounts[m] = limit.Remove
		}
		return q.change(cmd, change)
	}
	return cmd
}

func limitListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "Show the limits, and what is used of each", Args: cobra.NoArgs}
	q := newLimitQuestion(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		subject, err := q.subject()
		if err != nil {
			return err
		}
		report, err := ask(cmd, q.question, operator.ListLimits, operator.LimitQuery{Only: subject})
		if err != nil {
			return err
		}
		return q.print(cmd, report)
	}
	return cmd
}

// A limitQuestion has the flags that name a prefix or a user. --user also says who asks, as it does for every other command.
type limitQuestion struct {
	*question
	prefixes, users texts
}

func newLimitQuestion(cmd *cobra.Command) *limitQuestion {
	q := &limitQuestion{question: newQuestion(cmd)}
	cmd.Flags().Var(&q.prefixes, "prefix", "the keys that begin with this. Any bytes can be given in double quotes, as in Go: '\"\\xff\"'")
	user := cmd.Flags().Lookup("user")
	user.Value, user.Usage = &q.users, "NAME of the user whom it is about; or NAME:PASSWORD of the user who asks (default: $ETCDCTL_USER). It can be given once for each"
	return q
}

// subject returns nil if the flags name none.
func (q *limitQuestion) subject() (*operator.LimitSubject, error) {
	var subjects []operator.LimitSubject
	var failures error
	add := func(flag, text string) {
		name, err := unquoted(flag, text)
		subjects, failures = append(subjects, operator.LimitSubject{IsUser: flag == "--user", Name: []byte(name)}), cmp.Or(failures, err)
	}
	for _, prefix := range q.prefixes {
		add("--prefix", prefix)
	}
	q.user = os.Getenv(variablePrefix + "USER") // which the flag has not taken if it names the subject
	for _, user := range q.users {
		if strings.Contains(user, ":") && !strings.HasPrefix(user, `"`) {
			q.user = user
		} else {
			add("--user", user)
		}
	}
	switch {
	case failures != nil || len(subjects) == 0:
		return nil, failures
	case len(subjects) > 1:
		return nil, errors.New("give one --prefix or one --user NAME, and no more; to sign in, give --user NAME:PASSWORD")
	}
	return &subjects[0], nil
}

// unquoted reads a name as `cairn top` and `cairn du` show it. One that could be a slip must be quoted.
func unquoted(flag, text string) (string, error) {
	switch {
	case text == "":
		return "", fmt.Errorf(`%s is empty: for all keys, give --prefix '""'`, flag)
	case text[0] != '"':
		return text, stray.Check(flag, text)
	}
	name, err := strconv.Unquote(text)
	if err != nil {
		return "", fmt.Errorf("%s %q begins with a quote, but is not quoted as in Go", flag, text)
	}
	return name, nil
}

// change prints the subject's limits once they are in force.
func (q *limitQuestion) change(cmd *cobra.Command, change operator.LimitChange) error {
	subject, err := q.subject()
	if subject == nil {
		return cmp.Or(err, errors.New("give a --prefix, or a --user NAME"))
	}
	change.LimitSubject = *subject
	if err := change.Validate(); err != nil {
		return err
	}
	report, err := ask(cmd, q.question, operator.ChangeLimit, change)
	for err == nil && report.IsCounting() && wait.Sleep(cmd.Context(), 200*time.Millisecond) == nil {
		if report, err = ask(cmd, q.question, operator.ListLimits, operator.LimitQuery{Only: subject}); err != nil {
			err = fmt.Errorf("the limit is set, and its keys are being counted: %w", err)
		}
	}
	if err != nil {
		return err
	}
	return q.print(cmd, report)
}

// texts is a flag that keeps each value as it is given.
type texts []string

func (*texts) Type() string            { return "text" }
func (t *texts) String() string        { return strings.Join(*t, " ") }
func (t *texts) Set(text string) error { *t = append(*t, text); return nil }

// An amountValue is the flag of one measure.
type amountValue struct {
	limit.Measure
	amount *int64
}

func (a amountValue) Type() string {
	if a.IsCount() {
		return "number"
	}
	return "size"
}

func (a amountValue) String() string { return strconv.FormatInt(*a.amount, 10) }

func (a amountValue) Set(text string) (err error) {
	if text = strings.TrimSpace(text); a.IsRate() {
		text = strings.TrimSuffix(text, "/s")
	}
	switch *a.amount, err = size.Parse(text); {
	case a.IsCount() && (err != nil || strings.ContainsAny(text, "Bi")):
		return errors.New("write a whole number, as in 500, 20,000, 1e6 or 2M")
	case err == nil && *a.amount <= 0:
		return errors.New("it must be over 0: `cairn limit remove` takes a limit away")
	}
	return err
}
