#!/bin/sh
# Without systemd there is only the command, which needs no user of its own.
set -e
if command -v systemd-sysusers >/dev/null; then
	systemd-sysusers cairn.conf
fi
if [ -d /run/systemd/system ]; then
	systemctl daemon-reload
fi
