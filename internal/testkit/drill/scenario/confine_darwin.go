package scenario

import "errors"

func confineToOneCore([]Process) (free func(), err error) {
	return func() {}, errors.New("this scenario needs Linux, since macOS cannot hold a process to one core")
}
