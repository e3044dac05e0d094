package main

import (
	"cmp"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/cairn-kv/cairn/internal/base/stray"
)

const variablePrefix = "CAIRN_"

// notForFlags matches what Kubernetes sets for any service whose name begins with
// "cairn", and the variables of `cairn dev` and of the project's tests.
var notForFlags = regexp.MustCompile(`_SERVICE_(HOST|PORT)|_PORT($|_\d)|^CAIRN_(DEV|TEST|SIM|BENCH)_`)

// consulted matches the variables that Cairn and the clouds' libraries read, or that it must not ignore.
var consulted = regexp.MustCompile(`(?i)^(CAIRN|ETCD|ETCDCTL|AWS|AZURE|GOOGLE)_`)

func variableOf(f *pflag.Flag) string {
	return variablePrefix + strings.ToUpper(strings.ReplaceAll(f.Name, "-", "_"))
}

// plainName undoes what a name gets from being spelt as a flag, or from a shell's line in a file that no shell reads.
func plainName(variable string) string {
	return strings.ReplaceAll(strings.Trim(strings.TrimPrefix(strings.ToUpper(strings.TrimSpace(variable)), "EXPORT "), ` "'`), "-", "_")
}

// checkEnvironment refuses a variable that is nearly that of one of cmd's flags. One that is
// like none may be some script's, so it is only mentioned.
func checkEnvironment(cmd *cobra.Command) error {
	known := map[string]bool{}
	for _, other := range append(slices.Clone(cmd.Root().Commands()), cmd) {
		other.Flags().VisitAll(func(f *pflag.Flag) { known[variableOf(f)] = true })
	}
	for _, setting := range os.Environ() {
		variable, _, _ := strings.Cut(setting, "=")
		if seen := stray.Without(variable); seen != variable && consulted.MatchString(seen) {
			return fmt.Errorf("the variable %+q is not %s: it has a character that does not show, such as a file's byte order mark", variable, seen)
		}
		name := plainName(variable)
		if !strings.HasPrefix(name, variablePrefix) || known[variable] || notForFlags.MatchString(variable) {
			continue
		}
		meant := ""
		cmd.Flags().VisitAll(func(f *pflag.Flag) {
			if withinEdits(name, variableOf(f), min(2, len(f.Name)/3)) {
				meant = variableOf(f)
			}
		})
		if meant != "" {
			return fmt.Errorf("%s sets no flag: did you mean %s?", variable, meant)
		}
		fmt.Fprintf(stderr, "cairn: %s sets no flag, and is ignored\n", variable)
	}
	return nil
}

// hasSettingInEnvironment also counts a variable that sets no flag, and etcd's for the directory, since either may have been meant to.
func hasSettingInEnvironment() bool {
	return slices.ContainsFunc(os.Environ(), func(setting string) bool {
		variable, _, _ := strings.Cut(strings.ToUpper(setting), "=")
		return (strings.HasPrefix(variable, variablePrefix) || variable == "ETCD_DATA_DIR") && !notForFlags.MatchString(variable)
	})
}

// checkValues refuses a name, a path or a URL with a character that does not show, which would name something else.
func checkValues(flags *pflag.FlagSet) (err error) {
	flags.Visit(func(f *pflag.Flag) {
		if err == nil && f.Value.Type() == "string" && !strings.HasSuffix(f.Name, "user") { // a password may have any character
			err = cmp.Or(stray.Check("--"+f.Name, f.Value.String()), checkExpanded(f))
		}
	})
	return err
}

// unexpanded matches what a shell, systemd or Kubernetes would have replaced: a variable, a leading tilde, or quotes around the whole.
var unexpanded = regexp.MustCompile(`\$[({]?[A-Za-z_]\w*[)}]?|^~|^".*"$|^'.*'$`)

// checkExpanded refuses such a value for an address that is passed on, or for a directory that would be made. One that exists may have data.
func checkExpanded(f *pflag.Flag) error {
	value, isDirectory := f.Value.String(), f.Name == "dir" || strings.HasSuffix(f.Name, "-dir")
	if !isDirectory && !strings.HasSuffix(f.Name, "advertise") || !unexpanded.MatchString(value) {
		return nil
	}
	if _, err := os.Stat(value); isDirectory && err == nil {
		return nil
	}
	return fmt.Errorf("--%s %q has a variable, a ~ or quotes that nothing has expanded: write the value itself. A directory that really has that name must be made first", f.Name, value)
}

// withinEdits reports whether adding, dropping or changing up to n letters makes b of a.
func withinEdits(a, b string, n int) bool {
	switch {
	case a == "" || b == "":
		return len(a)+len(b) <= n
	case a[0] == b[0]:
		return withinEdits(a[1:], b[1:], n)
	}
	return n > 0 && (withinEdits(a[1:], b, n-1) || withinEdits(a, b[1:], n-1) || withinEdits(a[1:], b[1:], n-1))
}
