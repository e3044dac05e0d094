package main

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// acceptCommonSpellings has every flag of cmd and its subcommands take durations and addresses as etcd's and
// Kubernetes' users type them. It goes by a flag's type and name, so a new flag needs to do nothing.
func acceptCommonSpellings(cmd *cobra.Command) {
	wrap := func(f *pflag.Flag) {
		switch {
		case f.Value.Type() == "duration":
			f.Value = respelled{f.Value, respellDuration}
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

var daysOrWeeks = regexp.MustCompile(`[\d.]+[dw]`)

func respellDuration(text string) (string, error) {
	text = daysOrWeeks.ReplaceAllStringFunc(text, func(part string) string {
		n, err := strconv.ParseFloat(part[:len(part)-1], 64)
		if err != nil {
			return part
		}
		if strings.HasSuffix(part, "w") {
			n *= 7
		}
		return strconv.FormatFloat(24*n, 'f', -1, 64) + "h"
	})
	if _, err := time.ParseDuration(text); err != nil {
		return "", errors.New("write a duration with its unit, as in 250ms, 15s, 5m, 2h or 7d")
	}
	return text, nil
}

// respellSeconds is for a flag that etcd takes in seconds.
func respellSeconds(text string) (string, error) {
	if _, err := strconv.Atoi(text); err == nil {
		return text, nil
	}
	text, _ = respellDuration(text)
	d, err := time.ParseDuration(text)
	if err != nil || d%time.Second != 0 {
		return "", errors.New("write whole seconds, as in 300 or 5m")
	}
	return strconv.Itoa(int(d / time.Second)), nil
}

// addresses is a flag that takes HOST:PORT or a URL.
type addresses struct {
	pflag.Value
	flag    *pflag.Flag
	schemes []string // of the URLs that were given last
}

// keepsScheme reports whether the flag's addresses are for etcd's clients, which go by a URL's scheme.
func (a *addresses) keepsScheme() bool {
	return a.flag.Name == "endpoints" || a.flag.Name == "client-advertise"
}

func (a *addresses) Set(text string) error {
	var list []string
	a.schemes = nil
	for _, item := range strings.Fields(strings.ReplaceAll(text, ",", " ")) {
		scheme, address, err := splitAddress(item, a.keepsScheme())
		if err != nil {
			return err
		}
		if a.keepsScheme() && scheme != "" {
			address = scheme + "://" + address
		}
		if a.schemes = append(a.schemes, scheme); !slices.Contains(list, address) {
			list = append(list, address)
		}
	}
	switch {
	case len(list) == 0 && a.flag.DefValue != "": // which would listen on every address
		return fmt.Errorf("write HOST:PORT, as in %s", strings.Trim(a.flag.DefValue, "[]"))
	case len(list) > 1 && a.Type() == "string" && a.flag.Name != "client-listen":
		return fmt.Errorf("give one address, as in %s", list[0])
	}
	return a.Value.Set(strings.Join(list, ","))
}

// splitAddress takes HOST:PORT or a URL. One for clients may lack its port, as a balancer's does.
func splitAddress(text string, forClients bool) (scheme, address string, _ error) {
	scheme, address, isURL := strings.Cut(text, "://")
	if !isURL {
		scheme, address = "", text
	}
	scheme, address = strings.ToLower(scheme), strings.TrimSuffix(address, "/")
	if _, err := strconv.ParseUint(address, 10, 16); err == nil {
		return "", "", fmt.Errorf("write HOST:PORT, as in 127.0.0.1:%s", address)
	}
	_, port, _ := net.SplitHostPort(address)
	_, badPort := strconv.ParseUint(port, 10, 16)
	hostAlone := forClients && address != "" && !strings.Contains(address, ":")
	if isURL && scheme != "http" && scheme != "https" || strings.ContainsAny(address, "/@=?#") || badPort != nil && !hostAlone {
		return "", "", errors.New("write HOST:PORT, http://HOST:PORT or https://HOST:PORT, with an IPv6 host in brackets")
	}
	return scheme, address, nil
}

// checkSchemes refuses a URL to listen on whose scheme is not what would be served.
// The peers' port takes either: it always has TLS, and only nodes dial it.
func checkSchemes(flags *pflag.FlagSet) (err error) {
	certificate, _ := flags.GetString("cert-file")
	flags.VisitAll(func(f *pflag.Flag) {
		a, ok := f.Value.(*addresses)
		switch secure := ok && slices.Contains(a.schemes, "https"); {
		case secure && (f.Name == "http-listen" || f.Name == "listen"):
			err = fmt.Errorf("--%s never has TLS: write http://%s", f.Name, a)
		case f.Name != "client-listen":
		case secure && certificate == "":
			err = errors.New("--client-listen has an https:// URL, which needs --cert-file and --key-file")
		case certificate != "" && slices.Contains(a.schemes, "http"):
			err = errors.New("--client-listen has an http:// URL, but with --cert-file all its addresses have TLS: write https://")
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
