package system

import (
	"strconv"

	"golang.org/x/sys/unix"
)

// allowedCores lists the cores on which this program may run now.
func allowedCores() (cores []string) {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(0, &set) // after a failure the list is empty, which reserveCores reports
	for i := 0; len(cores) < set.Count(); i++ {
		if set.IsSet(i) {
			cores = append(cores, strconv.Itoa(i))
		}
	}
	return cores
}
