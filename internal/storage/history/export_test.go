package history

// IndexSize returns the memory that the index takes.
func (h *History) IndexSize() int64 {
	h.index.mu.RLock()
	defer h.index.mu.RUnlock()
	return h.index.keys.size()
}
