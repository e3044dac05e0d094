package head

import "github.com/cairn-kv/cairn/internal/format/entry"

// A Lock identifies the lock that a process holds on its data directory. No two running
// processes hold equal Locks, unless Boot is 0 or their machines are clones of one that was running.
type Lock struct {
	// File identifies the locked file. It stays the same when the machine restarts or the
	// volume is moved, and differs in a copy of the directory that was made file by file.
	File uint64 `json:"file,string"`
	// Boot identifies the running kernel, and the device on which that kernel sees the file.
	// It is 0 if the system does not say.
	Boot uint64 `json:"boot,string"`
}

// HolderExited reports whether a later process of the named node, which holds lock, may conclude that
// the holder has exited. A clone of the holder's machine would conclude that wrongly, so it is allowed
// only under settings that already depend on a disk not being replaced by its copy.
func (h *Head) HolderExited(name string, lock Lock) bool {
	allowed := h.Replicas == 1 || h.TrustDisks
	return allowed && name == h.Holder.Name && lock.Boot != 0 && lock == h.HolderLock
}

// A SoleVoter describes the disk of a voter that is a quorum by itself. A later process of that
// node checks its own disk against it, since no other disk is sure to have the confirmed writes.
type SoleVoter struct {
	// File is that of the voter's Lock.
	File uint64 `json:"file,string"`
	// Synced is how far the voter's log was synced when it last put the head.
	Synced entry.Index `json:"synced"`
}
