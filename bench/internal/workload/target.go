package workload

import (
	"slices"
	"sort"
)

// TargetWriteBytesMean is the size of the average write after WithChurn.
const TargetWriteBytesMean = 7000

// One task in busyEvery is busy. Together they get over half of the tasks' writes.
const busyEvery = 100

// WithChurn returns the same keys, with the target's traffic. A quarter of the heartbeats give way to the creation and
// deletion of jobs, and the busy tasks' values are twice as long. Each task is written as often as before.
func (f Fleet) WithChurn() *Fleet {
	f.churns, f.sizes = true, slices.Clone(f.sizes)
	tasks := f.machines * f.tasks
	for rank := range tasks / busyEvery {
		k := f.task(scatter(rank, tasks))
		more := min(f.sizes[k], taskBytesMax-f.sizes[k])
		f.sizes[k], f.bytes = f.sizes[k]+more, f.bytes+int64(more)
	}
	return &f
}

// AsOneOf returns the same keys, as one of so many equal shares of a larger fleet. Its tasks are dealt to
// the shares in turn, from the hottest down, so each is written as often as it would be in the whole.
func (f Fleet) AsOneOf(shares int) *Fleet {
	f.shares = shares
	return &f
}

// WithFirstValuesWithin returns the same keys, with their first values cut to the greatest length at which they
// come to no more than so many bytes, or to the least length that a value has. Every later write is whole.
func (f Fleet) WithFirstValuesWithin(bytes int64) *Fleet {
	total := func(cut int) (sum int64) {
		for _, size := range f.sizes {
			sum += int64(min(int(size), cut))
		}
		return sum
	}
	f.firstBytesMax = taskBytesMin + sort.Search(taskBytesMax-taskBytesMin, func(i int) bool { return total(taskBytesMin+i+1) > bytes })
	f.bytes = total(f.firstBytesMax)
	return &f
}

// FirstBytesMax returns the length to which first values are cut.
func (f *Fleet) FirstBytesMax() int { return f.firstBytesMax }
