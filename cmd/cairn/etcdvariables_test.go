package main

import (
	"strings"
	"testing"
)

func TestEtcdsSecurityVariablesAreRefusedWithTheRightSpelling(t *testing.T) {
	for line, hint := range map[string]string{
		"serve ETCD_CLIENT_CERT_AUTH=true":                     "CAIRN_CLIENT_CERT_AUTH",
		"serve ETCD-CLIENT-CERT-AUTH=true":                     "CAIRN_CLIENT_CERT_AUTH",
		"serve ETCD_PEER_CLIENT_CERT_AUTH=1":                   "CAIRN_PEER_TRUSTED_CA_FILE",
		"proxy ETCD_TRUSTED_CA_FILE=a":                         "CAIRN_TRUSTED_CA_FILE",
		"serve ETCD_CLIENT_CRL_FILE=a":                         "--client-crl-file",
		"serve ETCD_PEER_CERT_ALLOWED_CN=a":                    "no such setting",
		"serve ETCD_TRUSTED_CA_FILE=a CAIRN_TRUSTED_CA_FILE=b": "",
		"serve ETCD_CLIENT_CERT_AUTH=false ETCD_CERT_FILE=":    "",
		"serve ETCD_SERVICE_HOST=a ETCD_PORT=b ETCD_NAME=c":    "",
		"serve ETCDCTL_CERT_FILE=a":                            "",
		"status ETCD_CERT_FILE=a":                              "",
	} {
		t.Run(line, func(t *testing.T) {
			words := strings.Fields(line)
			for _, setting := range words[1:] {
				variable, value, _ := strings.Cut(setting, "=")
				t.Setenv(variable, value)
			}
			root := rootCommand()
			cmd, _, _ := root.Find(words[:1])
			if err := root.PersistentPreRunE(cmd, nil); (err != nil) != (hint != "") || err != nil && !strings.Contains(err.Error(), hint) {
				t.Errorf("got %v, want a hint of %q", err, hint)
			}
		})
	}
}
