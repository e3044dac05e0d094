package main

import (
	"fmt"

	"github.com/prometheus/procfs"
)

// describeHardware returns the processor's model and the size of the memory, to follow the count of cores.
func describeHardware() (text string) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return ""
	}
	if cpus, err := proc.CPUInfo(); err == nil && len(cpus) > 0 {
		text += " of " + cpus[0].ModelName
	}
	if memory, err := proc.Meminfo(); err == nil && memory.MemTotalBytes != nil {
		text += fmt.Sprintf(", %d GiB", *memory.MemTotalBytes>>30)
	}
	return text
}
