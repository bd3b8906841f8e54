// Package commands has no code. Its folder holds the work behind operators' commands, such as backup,
// split and migrate. Their flags are in cmd/keyspace.
package commands
