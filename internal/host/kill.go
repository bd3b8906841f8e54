package host

import (
	"fmt"
	"net/http"
	"syscall"
)

// killReplica ends a replica of this directory as a crash would, so that it makes no seal. A sealed replica waits for
// a peer that kept the seal, and after a change of protocol cannot hear that peer until it has been restarted too.
// Every process serves this, since the supervisor may be of a release that does not. self is the one that serves it.
func (s *site) killReplica(r *http.Request, self string) error {
	id := r.FormValue("id")
	if id == self || s.cluster.Replica(id) == nil { // to ask for its own pid would release a process's lock
		return fmt.Errorf("%q is not another replica", id)
	}
	pid := s.dir.pid(id)
	if pid == 0 {
		return nil
	}
	return syscall.Kill(pid, syscall.SIGKILL)
}
