package netpace

import (
	"errors"
	"syscall"
)

func inspect(syscall.RawConn) (sample, error) { return sample{}, errors.ErrUnsupported }

func limitRate(syscall.RawConn, float64) error { return errors.ErrUnsupported }
