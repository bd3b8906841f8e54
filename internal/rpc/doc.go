// Package rpc speaks gRPC over raw message bytes, so that a router can forward
// a request without decoding it.
//
// A unary handler must not block. It answers its Call exactly once, at once or
// later from any goroutine, and must not touch the Call or its Body afterwards.
// A stream handler runs on a goroutine of its own.
package rpc
