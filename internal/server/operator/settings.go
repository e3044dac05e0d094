package operator

import (
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/cairn-kv/cairn/internal/format/setting"
)

// A SetRequest has the arguments of `cairn set`. With none, it only asks for the Settings.
type SetRequest struct {
	Assignments []string `json:"assignments"`
	Unset       []string `json:"unset"`
}

// Change returns what r asks for.
func (r SetRequest) Change() (setting.Change, error) {
	return setting.ParseChange(r.Assignments, r.Unset)
}

// Validate returns an error that names the wrong argument.
func (r SetRequest) Validate() error {
	_, err := r.Change()
	return err
}

// Settings describes every setting.
type Settings struct {
	Settings []Setting `json:"settings"`
	// MayBeStale says that no leader answered, so that the node told what it knew.
	MayBeStale bool `json:"may_be_stale,omitempty"`
}

// A Setting is one of those, with its values as they would be typed.
type Setting struct {
	Name string `json:"name"`
	// InForce is empty while the cluster has no value of its own.
	InForce string `json:"in_force"`
	// Override is empty while the nodes' flags decide.
	Override string `json:"override"`
}

// DescribeSettings returns the values in force beside the overrides.
func DescribeSettings(inForce, overrides setting.Values) (all Settings) {
	text := func(v setting.Values, n setting.Name) string {
		if value, ok := v.Get(n); ok {
			return n.Format(value)
		}
		return ""
	}
	for n := range setting.Count {
		all.Settings = append(all.Settings, Setting{n.String(), text(inForce, n), text(overrides, n)})
	}
	return all
}

// IsPending reports whether the override has yet to come into force.
func (s Setting) IsPending() bool { return s.Override != "" && s.Override != s.InForce }

// WriteTable writes all for a person to read.
func (all Settings) WriteTable(w io.Writer) error {
	out := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(out, "SETTING\tIN FORCE\tDECIDED BY")
	for _, s := range all.Settings {
		source := "the nodes' flags"
		if s.IsPending() {
			source = "cairn set, whose " + s.Override + " is saved but not yet in force"
		} else if s.Override != "" {
			source = "cairn set"
		}
		if s.InForce == "" {
			s.InForce = "-"
		}
		fmt.Fprintf(out, "%s\t%s\t%s\n", s.Name, s.InForce, source)
	}
	if all.MayBeStale {
		fmt.Fprintln(out, "No leader answered, so this may be out of date.")
	}
	return out.Flush()
}
