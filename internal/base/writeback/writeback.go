// Package writeback hands files that need no sync to the disk a little at a time. Left to itself, the kernel
// gathers up to a tenth of the machine's memory and writes that at once, and a local log's syncs wait for seconds.
// See journal/740-the-stall-was-the-emulators.md.
package writeback

import "os"

// PieceBytes is how much goes to the disk at a time. A writer has at most two pieces in the disk's queue, ahead of a sync.
const PieceBytes = 256 << 10

// WriteAt writes b at an offset of f, and hands each piece to the disk as it is completed.
// After an error, any of the file that has not been synced may be lost.
func WriteAt(f *os.File, b []byte, at int64) error {
	for len(b) > 0 {
		n, err := f.WriteAt(b[:min(int64(len(b)), PieceBytes-at%PieceBytes)], at)
		if err != nil {
			return err
		}
		at, b = at+int64(n), b[n:]
		if at%PieceBytes == 0 {
			if err := Start(f, at-PieceBytes, PieceBytes); err != nil {
				return err
			}
		}
	}
	return nil
}
