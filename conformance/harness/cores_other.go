//go:build !linux

package harness

import "runtime"

// allowedCores returns the cores that this process may run on.
func allowedCores() (cores []int, err error) {
	for core := range runtime.NumCPU() {
		cores = append(cores, core)
	}
	return cores, nil
}
