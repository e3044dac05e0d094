package main

import (
	"errors"
	"os"
	"strings"
	"testing"
)

func TestAMistypedVariableIsRefusedAndOthersAreNot(t *testing.T) {
	for variable, meant := range map[string]string{
		"CAIRN_CLIENT_CERT_AUHT":          "CAIRN_CLIENT_CERT_AUTH",
		"CAIRN_DATADIR":                   "CAIRN_DATA_DIR",
		"CAIRN_REPLICA":                   "CAIRN_REPLICAS",
		"CAIRN_data_dir":                  "CAIRN_DATA_DIR",
		"cairn_data_dir":                  "CAIRN_DATA_DIR",
		"\ufeffCAIRN_ENCRYPTION_KEY_FILE": "byte order mark",
		"\xff\xfeCAIRN_TRUSTED_CA_FILE":   "is not CAIRN_TRUSTED_CA_FILE",
		"CAIRN_CLIENT_CRL_FILE ":          "is not CAIRN_CLIENT_CRL_FILE",
		"\ufeffETCD_TRUSTED_CA_FILE":      "is not ETCD_TRUSTED_CA_FILE",
		"\ufeffAWS_PROFILE":               "is not AWS_PROFILE",
		"CAIRN-ENCRYPTION-KEY-FILE":       "mean CAIRN_ENCRYPTION_KEY_FILE",
		"export CAIRN_TRUSTED_CA_FILE":    "mean CAIRN_TRUSTED_CA_FILE",
		"  export CAIRN_TRUSTED_CA_FILE":  "mean CAIRN_TRUSTED_CA_FILE",
		`"CAIRN_TRUSTED_CA_FILE`:          "mean CAIRN_TRUSTED_CA_FILE",
		"cairn-release":                   "",
		"\ufeffEDITOR":                    "",
		"CAIRN_LATENCY":                   "", // is another command's
		"CAIRN_HOME":                      "",
		"CAIRN_SERVICE_HOST":              "", // Kubernetes sets these
		"CAIRN_PORT":                      "",
		"CAIRN_PORT_2379_TCP":             "",
		"CAIRN_PROXY_PORT":                "",
	} {
		t.Run(variable, func(t *testing.T) {
			t.Setenv(variable, "1")
			root := rootCommand()
			serve, _, _ := root.Find([]string{"serve"})
			err := root.PersistentPreRunE(serve, nil)
			if (err != nil) != (meant != "") || err != nil && !strings.Contains(err.Error(), meant) {
				t.Errorf("got %v, want a hint of %q", err, meant)
			}
		})
	}
}

func TestAValueWithACharacterThatDoesNotShowIsRefusedByName(t *testing.T) {
	existing, err := os.MkdirTemp(t.TempDir(), "$STATE")
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ command, variable, value, says string }{
		{"serve", "CAIRN_DATA_DIR", "/data\r", `--data-dir ends with '\r'`},
		{"serve", "CAIRN_DATA_DIR", "/da\u200bta", `--data-dir has '\u200b'`},
		{"serve", "CAIRN_ENCRYPTION_KEY_FILE", "\ufeffkeys", "byte order mark"},
		{"init", "CAIRN_BUCKET", "s3://cairn/prod ", "a space"},
		{"backup", "CAIRN_TO", "\u00a0s3://cairn/copy", "--to begins with"},
		{"serve", "CAIRN_DATA_DIR", "/my d\u00e4ta/\xe4", ""},
		{"serve", "CAIRN_DATA_DIR", "${STATE}/cairn", "nothing has expanded"},
		{"serve", "CAIRN_DATA_DIR", "~/cairn", "nothing has expanded"},
		{"serve", "CAIRN_DATA_DIR", `"cairn"`, "nothing has expanded"},
		{"serve", "CAIRN_DATA_DIR", existing, ""},
		{"serve", "CAIRN_CLIENT_ADVERTISE", "http://$(POD_IP):2379", "nothing has expanded"},
		{"serve", "CAIRN_PEER_ADVERTISE", "[$POD_IP]:2380", "nothing has expanded"},
		{"serve", "CAIRN_RETENTION", "2h\r", ""},
		{"undo", "CAIRN_USER", "root:ends in a space ", ""},
	} {
		t.Run(c.variable, func(t *testing.T) {
			t.Setenv(c.variable, c.value)
			root := rootCommand()
			command, _, _ := root.Find([]string{c.command})
			err := errors.Join(command.ParseFlags(nil), root.PersistentPreRunE(command, nil))
			if (err != nil) != (c.says != "") || err != nil && !strings.Contains(err.Error(), c.says) {
				t.Errorf("%q got %v, want %q", c.value, err, c.says)
			}
		})
	}
}
