// Package overload tests, on real processes, what an operator has against a
// flood: top, caps, purging, rules that reload, the byte budget and monitoring.
package overload
