package main

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/cairn-kv/cairn/internal/base/address"
	"github.com/cairn-kv/cairn/internal/base/period"
)

// acceptCommonSpellings has every flag of cmd and its subcommands take durations and addresses as etcd's and
// Kubernetes' users type them. It goes by a flag's type and name, so a new flag needs to do nothing.
func acceptCommonSpellings(cmd *cobra.Command) {
	wrap := func(f *pflag.Flag) {
		switch {
		case f.Value.Type() == "duration":
			f.Value = respelled{f.Value, period.Respell}
		case f.Name == "auth-token-ttl":
			f.Value = respelled{f.Value, respellSeconds}
		case strings.HasSuffix(f.Name, "listen") && f.Value.Type() == "string", strings.HasSuffix(f.Name, "advertise"), f.Name == "endpoints":
			f.Value = &addresses{Value: f.Value, flag: f}
		default:
			return
		}
		// pflag leaves a zero default out of the help only for its own types.
		if f.DefValue == "[]" || f.DefValue == "0s" {
			f.DefValue = ""
		}
	}
	cmd.Flags().VisitAll(wrap)
	cmd.PersistentFlags().VisitAll(wrap)
	for _, sub := range cmd.Commands() {
		acceptCommonSpellings(sub)
	}
}

// A respelled value is given its text in the one spelling that it knows.
type respelled struct {
	pflag.Value
	respell func(string) (string, error)
}

func (r respelled) Set(text string) error {
	text, err := r.respell(strings.TrimSpace(text))
	if err != nil {
		return err
	}
	return r.Value.Set(text)
}

// respellSeconds is for a flag that etcd takes in seconds.
func respellSeconds(text string) (string, error) {
	if _, err := strconv.Atoi(text); err == nil {
		return text, nil
	}
	text, _ = period.Respell(text)
	d, err := time.ParseDuration(text)
	if err != nil || d%time.Second != 0 {
		return "", errors.New("write whole seconds, as in 300 or 5m")
	}
	return strconv.Itoa(int(d / time.Second)), nil
}

// addresses is a flag that takes HOST:PORT or a URL.
type addresses struct {
	pflag.Value
	flag  *pflag.Flag
	given address.List // last
}

func (a *addresses) Set(text string) (err error) {
	parse := address.Parse
	if a.Type() == "string" {
		parse = address.ParseString
	}
	if a.given, err = parse(a.flag.Name, text); err != nil {
		return err
	}
	if a.given.String() == "" && a.flag.DefValue != "" { // which would listen on every address
		return fmt.Errorf("write HOST:PORT, as in %s", strings.Trim(a.flag.DefValue, "[]"))
	}
	return a.Value.Set(a.given.String())
}

// checkSchemes comes once all flags are set, since it depends on --cert-file.
func checkSchemes(flags *pflag.FlagSet) (err error) {
	certificate, _ := flags.GetString("cert-file")
	flags.VisitAll(func(f *pflag.Flag) {
		if a, ok := f.Value.(*addresses); ok {
			err = cmp.Or(a.given.CheckSchemes(certificate != ""), err)
		}
	})
	return err
}

// etcdsFlags gives our name for each of etcd's flags that has another.
var etcdsFlags = map[string]string{
	"listen-client-urls": "client-listen", "advertise-client-urls": "client-advertise", "listen-metrics-urls": "http-listen",
	"listen-peer-urls": "peer-listen", "initial-advertise-peer-urls": "peer-advertise", "auto-compaction-retention": "retention",
	"experimental-watch-progress-notify-interval": "watch-progress-notify-interval", "election-timeout": "leader-timeout",
}

const foundInBucket = "leave it out: nodes that are given the same --bucket find each other"

// etcdsOtherFlags says what to do about those of etcd's flags that have no counterpart, such as kubeadm gives it.
var etcdsOtherFlags = map[string]string{
	"initial-cluster": foundInBucket, "initial-cluster-state": foundInBucket, "initial-cluster-token": foundInBucket,
	"experimental-initial-corrupt-check": "leave it out: stored data is always checked against its checksums",
	"feature-gates":                      "leave it out: there are none, and stored data is always checked against its checksums",
	"peer-client-cert-auth":              "leave it out: --peer-trusted-ca-file alone makes peers show a certificate",
	"snapshot-count":                     "leave it out: snapshots go by --snapshot-bytes",
	"heartbeat-interval":                 "leave it out: give only --leader-timeout",
	"metrics":                            "leave it out: calls are always timed",
}

func explainFlagError(cmd *cobra.Command, err error) error {
	var advice string
	if unknown, ok := errors.AsType[*pflag.NotExistError](err); ok && cmd.Flag(etcdsFlags[unknown.GetSpecifiedName()]) != nil {
		advice = "write --" + etcdsFlags[unknown.GetSpecifiedName()]
	} else if ok && cmd.Name() == "serve" {
		advice = etcdsOtherFlags[unknown.GetSpecifiedName()]
	}
	return fmt.Errorf("%w; %s", err, cmp.Or(advice, "see `"+cmd.CommandPath()+" --help`"))
}
