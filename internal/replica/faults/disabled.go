//go:build !faults

package faults

// Enabled reports whether this build obeys the switches.
const Enabled = false
