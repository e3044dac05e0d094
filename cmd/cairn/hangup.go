package main

import (
	"log/slog"
	"os"
	"os/signal"
	"syscall"
)

// outliveHangups keeps SIGHUP from ending the process. Renewal hooks and logrotate send it to every node at once.
func outliveHangups(logger *slog.Logger) {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	go func() {
		for range hangups {
			logger.Info("SIGHUP is ignored: certificates and keys are reloaded whenever their files change")
		}
	}()
}
