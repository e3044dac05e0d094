package entry

// A Salt draws unpredictable numbers, and may be nil. An encrypted cluster puts one in each entry. Heads and the names
// of objects show entries' checksums, against which anyone could otherwise test guesses at a short value.
type Salt func() uint64

const (
	saltBytes = 8

	// These are the flags of an entry's encoding.
	jumps, salted, timed, storesValues = 1, 2, 4, 8
)

// Next is the function Next, for an entry with a salt from s.
func (s Salt) Next(after Position, epoch Epoch, stamp Stamp, body Body) *Entry {
	return (*Stock)(nil).Next(after, epoch, stamp, &body, s)
}

// NextInPlace is Next for a body that nobody else refers to. The entry takes over the memory of its changes, which for a huge deletion
// is most of what would be allocated.
func (s Salt) NextInPlace(after Position, epoch Epoch, stamp Stamp, body Body) *Entry {
	if len(body.Changes) <= 1 { // which may lie inside something larger, that the entry must not keep alive
		return s.Next(after, epoch, stamp, body)
	}
	return (*Stock)(nil).next(after, epoch, stamp, &body, s, body.Changes)
}
