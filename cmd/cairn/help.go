package main

import (
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// groupAnnotation is the key under which a flag is annotated with the title of its group.
const groupAnnotation = "group"

// addFlagGroup gives cmd the flags that define adds, and has its help list them under title.
func addFlagGroup(cmd *cobra.Command, title string, define func(*pflag.FlagSet)) {
	flags := newOrderedFlagSet()
	define(flags)
	flags.VisitAll(func(f *pflag.Flag) { f.Annotations = map[string][]string{groupAnnotation: {title}} })
	cmd.Flags().SortFlags = false
	cmd.Flags().AddFlagSet(flags)
	cmd.SetUsageFunc(printGroupedUsage)
}

func newOrderedFlagSet() *pflag.FlagSet {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.SortFlags = false
	return flags
}

// A flagGroup is some flags that the help lists together. Flags in no group have the empty title.
type flagGroup struct {
	title string
	flags *pflag.FlagSet
}

// flagGroups returns cmd's own flags but for --help, in the groups and the order of their definitions.
func flagGroups(cmd *cobra.Command) (groups []flagGroup) {
	cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
		if f.Name == "help" {
			return
		}
		title := strings.Join(f.Annotations[groupAnnotation], "")
		if len(groups) == 0 || groups[len(groups)-1].title != title {
			groups = append(groups, flagGroup{title, newOrderedFlagSet()})
		}
		groups[len(groups)-1].flags.AddFlag(f)
	})
	return groups
}

// helpColumns is the width at which the help of grouped flags is wrapped.
const helpColumns = 120

func printGroupedUsage(cmd *cobra.Command) error {
	cmd.Printf("Usage:\n  %s\n\nExamples:\n%s\n", cmd.UseLine(), cmd.Example)
	for _, group := range flagGroups(cmd) {
		cmd.Printf("\n%s:\n%s", group.title, group.flags.FlagUsagesWrapped(helpColumns))
	}
	return nil
}
