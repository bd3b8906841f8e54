package share

// WithLooseTimers calls start. Only on Linux does it do more.
func WithLooseTimers(start func() error) error { return start() }
