package main

import (
	"strings"
	"testing"
)

func TestAMistypedVariableIsRefusedAndOthersAreNot(t *testing.T) {
	for variable, meant := range map[string]string{
		"CAIRN_CLIENT_CERT_AUHT": "CAIRN_CLIENT_CERT_AUTH",
		"CAIRN_DATADIR":          "CAIRN_DATA_DIR",
		"CAIRN_REPLICA":          "CAIRN_REPLICAS",
		"CAIRN_data_dir":         "CAIRN_DATA_DIR",
		"CAIRN_LATENCY":          "", // is another command's
		"CAIRN_HOME":             "",
		"CAIRN_SERVICE_HOST":     "", // Kubernetes sets these
		"CAIRN_PORT":             "",
		"CAIRN_PORT_2379_TCP":    "",
		"CAIRN_PROXY_PORT":       "",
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
