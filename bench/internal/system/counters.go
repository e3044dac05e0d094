package system

import (
	"errors"
	"strings"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

const sectorBytes = 512

// MachineCounters returns what this machine has done since it started, in seconds and bytes.
// It counts the traffic of one network interface or, if device is empty, of all but loopback.
func MachineCounters(device string) (map[string]float64, error) {
	proc, procErr := procfs.NewDefaultFS()
	blocks, blocksErr := blockdevice.NewDefaultFS()
	if err := errors.Join(procErr, blocksErr); err != nil {
		return nil, err
	}
	stat, statErr := proc.Stat()
	network, networkErr := proc.NetDev()
	disks, disksErr := blocks.ProcDiskstats()
	cpu := stat.CPUTotal
	c := map[string]float64{
		"cpu_user": cpu.User + cpu.Nice, "cpu_kernel": cpu.System + cpu.IRQ + cpu.SoftIRQ,
		"cpu_withheld": cpu.Steal, "cpu_disk": cpu.Iowait, "cpu_idle": cpu.Idle,
	}
	for name, line := range network {
		if name == device || device == "" && name != "lo" {
			c["received_bytes"] += float64(line.RxBytes)
			c["sent_bytes"] += float64(line.TxBytes)
		}
	}
	whole, _ := blocks.SysBlockDevices()
	for _, disk := range disks {
		for _, name := range whole {
			if name == disk.DeviceName && !strings.HasPrefix(name, "loop") && !strings.HasPrefix(name, "dm-") {
				c["disk_read_bytes"] += float64(disk.ReadSectors) * sectorBytes
				c["disk_written_bytes"] += float64(disk.WriteSectors) * sectorBytes
			}
		}
	}
	return c, errors.Join(statErr, networkErr, disksErr)
}
