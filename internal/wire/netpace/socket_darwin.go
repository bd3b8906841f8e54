package netpace

import (
	"errors"
	"syscall"
)

func inspect(syscall.RawConn) (sample, error) { return sample{}, errors.ErrUnsupported }

func stopPacing(syscall.RawConn) {}

func limitRate(syscall.RawConn, float64) error { return errors.ErrUnsupported }
