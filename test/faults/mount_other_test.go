//go:build !linux

package faults

import (
	"testing"

	"github.com/cairn-kv/cairn/test/cluster"
)

func mountDisk(t *testing.T, _ *cluster.Node, _ int) { t.Skip(cluster.ErrNeedsLinux) }
