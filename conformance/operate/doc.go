// Package operate tests the program as an operator runs it: the command-line
// contract, several machines, and TLS.
package operate
