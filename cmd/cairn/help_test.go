package main

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var update = flag.Bool("update", false, "rewrite docs/reference/flags.md")

const (
	flagReference = "../../docs/reference/flags.md"
	updateCommand = "go test ./cmd/cairn -run FlagReference -update"
)

func TestTheFlagReferenceIsUpToDate(t *testing.T) {
	var want strings.Builder
	want.WriteString("# Commands and flags\n\n" +
		"This page is generated from the definitions in cmd/cairn. To change it, change those and run `" + updateCommand + "`.\n\n" +
		"Every flag can also be set in the environment: `--data-dir` is `CAIRN_DATA_DIR`. The command line takes precedence.\n" +
		"A size is a number of bytes, or is written as in `768MiB`. A duration is written as in `250ms` or `2h`.\n")
	for _, cmd := range rootCommand().Commands() {
		describeCommand(&want, cmd)
	}
	if *update {
		if err := os.WriteFile(flagReference, []byte(want.String()), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := os.ReadFile(flagReference); err != nil || string(got) != want.String() {
		t.Errorf("%s is stale: run `%s`", flagReference, updateCommand)
	}
}

func describeCommand(page *strings.Builder, cmd *cobra.Command) {
	fmt.Fprintf(page, "\n## %s\n\n", cmd.CommandPath())
	if cmd.Long == "" {
		fmt.Fprintf(page, "%s.\n", cmd.Short)
	} else {
		fmt.Fprintf(page, "%s\n", cmd.Long)
	}
	if cmd.Runnable() {
		fmt.Fprintf(page, "\n    %s\n", cmd.UseLine())
	}
	if cmd.HasSubCommands() {
		page.WriteString("\n")
	}
	for _, sub := range cmd.Commands() {
		fmt.Fprintf(page, "- `%s %s`: %s.\n", cmd.CommandPath(), sub.Use, sub.Short)
	}
	for _, group := range flagGroups(cmd) {
		if group.title != "" {
			fmt.Fprintf(page, "\n### %s\n", group.title)
		}
		page.WriteString("\n| flag | default | meaning |\n|---|---|---|\n")
		group.flags.VisitAll(func(f *pflag.Flag) { describeFlag(page, f) })
	}
}

func describeFlag(page *strings.Builder, f *pflag.Flag) {
	kind, usage := pflag.UnquoteUsage(f)
	if len(f.Annotations[cobra.BashCompOneRequiredFlag]) > 0 {
		usage += " (required)"
	}
	value := "`" + f.DefValue + "`"
	switch f.DefValue {
	case "", "0", "false", "[]": // the flag is off, or its usage says what the default is
		value = ""
	}
	fmt.Fprintf(page, "| `%s` | %s | %s |\n", strings.TrimSpace("--"+f.Name+" "+kind), value, strings.ReplaceAll(usage, "|", `\|`))
}

func TestTheHelpOfServeListsEveryFlagInAGroupWithTheRequiredOnesFirst(t *testing.T) {
	cmd := serveCommand()
	help := cmd.UsageString()
	_, rest, _ := strings.Cut(help, "Getting started:\n")
	first, _, _ := strings.Cut(rest, "\n\n")
	if !strings.Contains(first, "--bucket ") || !strings.Contains(first, "--data-dir ") || strings.Contains(first, "--lease ") {
		t.Errorf("the first group is:\n%s", first)
	}
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		if len(f.Annotations[groupAnnotation]) == 0 || !strings.Contains(help, "\n      --"+f.Name+" ") {
			t.Errorf("--%s is in no group of the help", f.Name)
		}
	})
}
