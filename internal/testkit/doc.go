// Package testkit has no code. Its folder holds what puts a store to the test: the drill, which is part
// of the program, and the simulation and random requests, which only tests use.
package testkit
