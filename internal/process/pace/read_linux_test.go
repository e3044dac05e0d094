package pace

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAProcessStaysInItsPlace(t *testing.T) {
	a, err := Read()
	if err != nil {
		t.Fatal(err)
	}
	if b, _ := Read(); b.At <= a.At || a.MilliCores == 0 || b.Place != a.Place {
		t.Errorf("%+v, then %+v", a, b)
	}
}

func TestTheLowestLimitOfTheCgroupsCounts(t *testing.T) {
	root := t.TempDir()
	for path, text := range map[string]string{
		"pod/cpu.max": "150000 100000\n", "pod/node/cpu.max": "max 100000\n",
		"cpu,cpuacct/cpu.cfs_quota_us": "-1\n", "cpu,cpuacct/cpu.cfs_period_us": "100000\n",
		"cpu,cpuacct/a/cpu.cfs_quota_us": "50000\n", "cpu,cpuacct/a/cpu.cfs_period_us": "100000\n",
	} {
		path = filepath.Join(root, path)
		if os.MkdirAll(filepath.Dir(path), 0o700) != nil || os.WriteFile(path, []byte(text), 0o600) != nil {
			t.Fatal(path)
		}
	}
	for groups, want := range map[string]uint64{"0::/pod/node\n": 1500, "0::/\n": 8000, "3:cpuset:/a\n2:cpu,cpuacct:/a\n": 500, "2:cpu,cpuacct:/b\n": 8000, "": 8000} {
		if got := withinLimits(8000, root, groups); got != want {
			t.Errorf("%q: %d", groups, got)
		}
	}
}
