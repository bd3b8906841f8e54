package rpc

// A Trace is what a request's headers say of its place in its caller's trace.
type Trace struct {
	Method string
	Parent string // W3C's traceparent, as it came, or empty
}

// Trace returns nil unless the server has the option Traces.
func (r *request) Trace() *Trace { return r.trace }
