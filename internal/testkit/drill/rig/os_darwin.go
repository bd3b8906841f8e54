package rig

import (
	"context"
	"errors"
)

var errNotLinux = errors.New("the rig needs Linux")

// Enclose fails: there are no namespaces here.
func Enclose(context.Context, func(dir string) error) (failed bool, err error) {
	return false, errNotLinux
}

func mountProc() error                { return errNotLinux }
func mountDisk(string, int) error     { return errNotLinux }
func ownCores() ([]int, error)        { return nil, errNotLinux }
func (*machine) isolateThread() error { return errNotLinux }
