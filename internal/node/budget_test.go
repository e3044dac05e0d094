package node

import (
	"fmt"
	"io/fs"
	"os"
	"strings"
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/cairn-kv/cairn/internal/base/admission"
	"github.com/cairn-kv/cairn/internal/base/memory"
)

func TestTheReservesLeaveMemoryToShareAtEverySize(t *testing.T) {
	for size := int64(memoryBytesMin); size < 1<<40; size += size / 16 {
		c := Config{MemoryBytes: size}
		c.setDefaults()
		a, err := c.openAccounts()
		if err != nil {
			t.Fatal(err)
		}
		for _, full := range []*memory.Account{a.keys, a.log, a.uploads} {
			full.Set(full.Max())
		}
		if left := a.root.Room(); left < size/32 {
			t.Errorf("with %d MiB, a full store under heavy writes leaves %d MiB", size/mib, left/mib)
		}
	}
}

// An account can reach its maximum by using another's idle reserve, and that other account may then fill
// too. So the root's limit does not bound these sums.
func TestTheAccountsThatFillTogetherFitTheMemoryAtEverySize(t *testing.T) {
	for size := int64(memoryBytesMin); size < 1<<40; size += size / 16 {
		c := Config{MemoryBytes: size}
		c.setDefaults()
		a, _ := c.openAccounts()
		caches := a.index.Reserve() + a.values.Reserve() + a.tables.Reserve()
		always, recent := a.keys.Max()+caches+a.requests.Max(), c.Protocol.RecentBytes
		for what, bytes := range map[string]int64{
			"a leader under heavy writes": always + recent + c.Protocol.BacklogBytes + a.uploads.Max() + a.transfers.Max()/2,
			"a node in a storm":           always + 2*recent + a.readers.Max() + a.watch.Max(),
			"a node that is catching up":  2*a.keys.Max() + recent + a.transfers.Max()/2,
		} {
			if bytes > size {
				t.Errorf("with %d MiB, %s may take %d MiB", size/mib, what, bytes/mib)
			}
		}
	}
}

func TestTheGuidesTableIsTrueAndAddsUp(t *testing.T) {
	guide, err := os.ReadFile("../../docs/operate/sizing.md")
	if err != nil {
		t.Fatal(err)
	}
	inMiB := func(bytes int64) int64 { return (bytes + mib/2) / mib }
	for column, size := range []int64{512 * mib, 2 << 30, 12 << 30} {
		c := Config{MemoryBytes: size}
		c.setDefaults()
		a, _ := c.openAccounts()
		cells, shared := map[string]string{"runtime": fmt.Sprint(inMiB(size - a.root.Max()))}, a.root.Max()
		for _, u := range a.root.Usage() {
			cell := fmt.Sprint(inMiB(u.Reserve))
			if u.Reserve > 0 && u.Max > u.Reserve {
				cell += fmt.Sprintf(" (%d)", inMiB(u.Max))
			}
			cells["`"+u.Name+"`"], shared = cell, shared-u.Reserve
		}
		cells["shared"] = fmt.Sprint(inMiB(shared))
		for name, want := range cells {
			_, row, _ := strings.Cut(string(guide), "\n| "+name+" | ")
			if got := strings.Split(row, " | "); row == "" || strings.ReplaceAll(got[2+column], ",", "") != want {
				t.Errorf("with %d MiB, the guide should give %s for %s", size/mib, want, name)
			}
		}
	}
}

func TestABacklogThatDoesNotFitIsRefused(t *testing.T) {
	c := Config{MemoryBytes: 512 * mib}
	c.Protocol.BacklogBytes = 300 * mib
	c.setDefaults()
	if _, err := c.openAccounts(); err == nil || !strings.Contains(err.Error(), "too little for --backlog-bytes") {
		t.Errorf("got %v", err)
	}
}

func TestTheDocumentedSizesFitWithoutAWarning(t *testing.T) {
	const keyBytes, valueBytes = 64, 6700
	for keys, node := range map[int64]capacity{600_000: {2 << 30, 16 << 30}, 6_000_000: {12 << 30, 100 << 30}, 140_000: {512 * mib, 4 << 30}} {
		q, _ := new(Config).limitsFor(node)
		if used := max(float64(keys*(keyBytes+224))/float64(q.MemoryBytes), float64(keys*valueBytes)/float64(q.Bytes)); used >= quotaWarningShare {
			t.Errorf("%d keys take %.0f%% of the quota of %+v", keys, 100*used, node)
		}
	}
}

func TestALimitThatWasGivenIsKept(t *testing.T) {
	c := Config{MemoryBytes: 512 * mib, QuotaBytes: 8 << 30}
	c.Protocol.BacklogBytes, c.API.Limits[admission.Watches] = 7, 9
	c.setDefaults()
	if q := c.budget.quota; q.Bytes != 8<<30 || q.MemoryBytes == 0 || c.Protocol.BacklogBytes != 7 || c.API.Limits[admission.Watches] != 9 {
		t.Errorf("the quota is %+v, the backlog %d, and the limits %v", q, c.Protocol.BacklogBytes, c.API.Limits)
	}
}

func TestTheDefaultMemoryIsTheLesserOfTheCgroupsAndTheMachines(t *testing.T) {
	const gib = 1 << 30
	for name, c := range map[string]struct {
		machine, limit uint64
		err            error
		want           int64
		warns          bool
	}{
		"a limit":                     {machine: 64 * gib, limit: gib, want: gib},
		"a limit above the machine's": {machine: 8 * gib, limit: 1<<64 - 1, want: 8 * gib},
		"no limit":                    {machine: 8 * gib, err: memlimit.ErrNoLimit, want: 8 * gib},
		"no cgroup":                   {machine: 8 * gib, err: memlimit.ErrNoCgroup, want: 8 * gib},
		"not Linux":                   {machine: 8 * gib, err: memlimit.ErrCgroupsNotSupported, want: 8 * gib},
		"only the cgroup says":        {limit: 2 * gib, want: 2 * gib},
		"nothing says":                {err: memlimit.ErrNoCgroup, want: fullSizeBytes},
		"an unreadable limit":         {machine: 8 * gib, err: fs.ErrPermission, want: 8 * gib, warns: true},
		"too little for a node":       {machine: 8 * gib, limit: 128 * mib, want: memoryBytesMin, warns: true},
	} {
		got, warning := defaultMemory(c.machine, func() (uint64, error) { return c.limit, c.err })
		if got != c.want || (warning != nil) != c.warns {
			t.Errorf("%s: the default is %d, want %d; the warning is %v", name, got, c.want, warning)
		}
	}
}
