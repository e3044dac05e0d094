package main

import (
	"strings"
	"testing"
)

// Package embed reads a zero as the default, which an operator who typed one did not ask for.
func TestServeRefusesAZeroThatWouldBecomeADefault(t *testing.T) {
	for _, setting := range []string{"--name=", "--bucket=", "--lease=0", "--leader-timeout=0", "--flush-interval=0"} {
		cmd := rootCommand()
		cmd.SetArgs([]string{"serve", "--name=a", "--bucket=not-a-url", setting})
		name, _, _ := strings.Cut(setting, "=")
		if err := cmd.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("with %s, serve returned %v", setting, err)
		}
	}
}
