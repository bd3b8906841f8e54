package disk

// Push is a whole sync here: macOS cannot write out a file's data alone.
func (f osFile) Push() error { return f.Sync() }

// Uncache does nothing: macOS takes no such advice.
func (osFile) Uncache(int64) {}
