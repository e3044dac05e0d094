package main

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
)

// etcdSafeguards are etcd's variables that keep someone out, less their prefix, each with the
// flag that does so here, if any does.
var etcdSafeguards = map[string]string{
	"CERT_FILE":             "cert-file",
	"KEY_FILE":              "key-file",
	"AUTO_TLS":              "cert-file",
	"TRUSTED_CA_FILE":       "trusted-ca-file",
	"CA_FILE":               "trusted-ca-file",
	"CLIENT_CERT_AUTH":      "client-cert-auth",
	"CLIENT_CRL_FILE":       "client-crl-file",
	"TLS_MIN_VERSION":       "tls-min-version",
	"CIPHER_SUITES":         "cipher-suites",
	"AUTH_TOKEN_TTL":        "auth-token-ttl",
	"PEER_CERT_FILE":        "peer-cert-file",
	"PEER_KEY_FILE":         "peer-key-file",
	"PEER_CLIENT_CERT_FILE": "peer-cert-file",
	"PEER_CLIENT_KEY_FILE":  "peer-key-file",
	"PEER_TRUSTED_CA_FILE":  "peer-trusted-ca-file",
	"PEER_CA_FILE":          "peer-trusted-ca-file",
	"PEER_CLIENT_CERT_AUTH": "peer-trusted-ca-file",

	"AUTH_TOKEN": "", "BCRYPT_COST": "", "TLS_MAX_VERSION": "", "HOST_WHITELIST": "",
	"CLIENT_CERT_ALLOWED_HOSTNAME": "", "PEER_CERT_ALLOWED_CN": "", "PEER_CERT_ALLOWED_HOSTNAME": "", "PEER_CRL_FILE": "",
}

// checkEtcdVariables keeps a node or a proxy from starting without a safeguard that its environment
// asks etcd for. They are not obeyed, since some clients of etcd give the same names other meanings.
func checkEtcdVariables(cmd *cobra.Command) error {
	if cmd.Flags().Lookup("cert-file") == nil { // it serves no clients
		return nil
	}
	var refusals []error
	for _, setting := range os.Environ() {
		variable, value, _ := strings.Cut(setting, "=")
		name, isEtcds := strings.CutPrefix(plainName(variable), "ETCD_")
		if !isEtcds || value == "" || notForFlags.MatchString(variable) {
			continue
		}
		flagName, guards := etcdSafeguards[name]
		on, notBoolean := strconv.ParseBool(value)
		f := cmd.Flags().Lookup(flagName)
		turnedOff := notBoolean == nil && !on
		alreadySet := f != nil && (f.Changed && f.Value.String() != "" || f.DefValue == value)
		switch {
		case !guards || turnedOff || alreadySet:
			fmt.Fprintf(stderr, "cairn: %s is etcd's, and is ignored\n", variable)
		case f == nil:
			refusals = append(refusals, fmt.Errorf("%s is etcd's, and `%s` has no such setting: unset it", variable, cmd.CommandPath()))
		default:
			refusals = append(refusals, fmt.Errorf("%s is etcd's, and would protect nothing here: set %s or --%s instead, or unset it", variable, variableOf(f), f.Name))
		}
	}
	return errors.Join(refusals...)
}
