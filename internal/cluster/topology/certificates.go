package topology

import (
	"cmp"
	"fmt"
)

// CheckCertificate refuses a certificate for a machine if its common name is that of another. Machines may share one of any other name.
func (c *Cluster) CheckCertificate(name, machine string) error {
	if name != machine && c.Machine(name) != nil {
		return fmt.Errorf("the certificate of the machine %s does not pass for %s", name, machine)
	}
	return nil
}

// PassesFor returns CheckCertificate for a replica's machine, as the newest file names the machines at each call.
func (c *Cluster) PassesFor(r *Replica) func(name string) error {
	return func(name string) error {
		latest := c.Latest()
		return latest.CheckCertificate(name, cmp.Or(latest.Same(r), r).Machine.Name)
	}
}
