package node

import (
	"io/fs"
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/cairn-kv/cairn/internal/base/quota"
)

func TestTheSharesFitTheMemoryAtEverySize(t *testing.T) {
	for memory := int64(memoryBytesMin); memory < 1<<40; memory += memory / 4 {
		c := Config{MemoryBytes: memory}
		c.splitMemory()
		p, b := &c.Protocol, &c.budget
		always := b.quota.MemoryBytes + b.indexBytes + b.valueBytes + b.replacedBytes + p.RecentBytes
		for what, bytes := range map[string]int64{
			"a leader under heavy writes": always + p.BacklogBytes + p.UploadBytes + b.transferBytes + b.parcelBytes + c.API.Limits[quota.Bytes],
			"a node in a storm":           always + p.RecentBytes + 3*b.readAheadBytes + 7*c.Watch.QueuedBytes/2 + c.API.Limits[quota.Bytes],
			"a node that is catching up":  2*b.quota.MemoryBytes + p.RecentBytes + b.transferBytes,
		} {
			if bytes > memory {
				t.Errorf("with %d MiB, %s may take %d MiB", memory/mib, what, bytes/mib)
			}
		}
	}
}

func TestTheDocumentedSizesFitWithoutAWarning(t *testing.T) {
	const keyBytes, valueBytes = 64, 6700
	for keys, node := range map[int64]capacity{600_000: {2 << 30, 16 << 30}, 6_000_000: {12 << 30, 100 << 30}, 140_000: {512 * mib, 4 << 30}} {
		q, _ := new(Config).limitsFor(node, 0)
		if used := max(float64(keys*(keyBytes+224))/float64(q.MemoryBytes), float64(keys*valueBytes)/float64(q.Bytes)); used >= quotaWarningShare {
			t.Errorf("%d keys take %.0f%% of the quota of %+v", keys, 100*used, node)
		}
	}
}

func TestALimitThatWasGivenIsKept(t *testing.T) {
	c := Config{MemoryBytes: 512 * mib, QuotaBytes: 8 << 30}
	c.Protocol.BacklogBytes, c.API.Limits[quota.Watches] = 7, 9
	c.splitMemory()
	if q := c.budget.quota; q.Bytes != 8<<30 || q.MemoryBytes == 0 || c.Protocol.BacklogBytes != 7 || c.API.Limits[quota.Watches] != 9 {
		t.Errorf("the quota is %+v, the backlog %d, and the limits %v", q, c.Protocol.BacklogBytes, c.API.Limits)
	}
}

func TestTheDefaultMemoryIsTheLesserOfTheCgroupsAndTheMachines(t *testing.T) {
	const gib = 1 << 30
	for name, c := range map[string]struct {
		machine, limit uint64
		err            error
		want           int64
		doubted        bool
	}{
		"a limit":                     {machine: 64 * gib, limit: gib, want: gib},
		"a limit above the machine's": {machine: 8 * gib, limit: 1<<64 - 1, want: 8 * gib},
		"no limit":                    {machine: 8 * gib, err: memlimit.ErrNoLimit, want: 8 * gib},
		"no cgroup":                   {machine: 8 * gib, err: memlimit.ErrNoCgroup, want: 8 * gib},
		"not Linux":                   {machine: 8 * gib, err: memlimit.ErrCgroupsNotSupported, want: 8 * gib},
		"only the cgroup says":        {limit: 2 * gib, want: 2 * gib},
		"nothing says":                {err: memlimit.ErrNoCgroup, want: fullSizeBytes},
		"an unreadable limit":         {machine: 8 * gib, err: fs.ErrPermission, want: 8 * gib, doubted: true},
		"too little for a node":       {machine: 8 * gib, limit: 128 * mib, want: memoryBytesMin, doubted: true},
	} {
		got, doubt := defaultMemory(c.machine, func() (uint64, error) { return c.limit, c.err })
		if got != c.want || (doubt != nil) != c.doubted {
			t.Errorf("%s: the default is %d, want %d; the warning is %v", name, got, c.want, doubt)
		}
	}
}

func TestARequestLimitThatTheMemoryCannotBearIsRefused(t *testing.T) {
	for requestBytes, fits := range map[int]bool{16 * mib: true, 32 * mib: false} {
		c := Config{MemoryBytes: 512 * mib}
		c.API.MaxRequestBytes = requestBytes
		if err := c.checkRequestBytes(); (err == nil) != fits {
			t.Errorf("for requests of %d bytes: %v", requestBytes, err)
		}
	}
}
