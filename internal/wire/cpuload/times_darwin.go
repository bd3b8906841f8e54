package cpuload

import "errors"

func readTimes() (times, error) { return times{}, errors.ErrUnsupported }
