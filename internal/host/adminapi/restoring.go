package adminapi

import "maps"

// Restoring is a restore that a machine has not seen the end of.
type Restoring struct {
	Epochs  map[string]uint64 `json:"epochs,omitempty"` // those that it and its fellows were restored in, as far as it has heard
	Places  string            `json:"places"`
	Awaited []string          `json:"awaited"` // machines with replicas that have not answered in its epoch
}

// Includes reports whether a machine with a layout may belong to the restore.
func (r Restoring) Includes(layout string) bool {
	return len(r.Awaited) > 0 && PlacesIn(layout) == r.Places
}

// WithEpochsOf returns r with the latest epoch that either knows for each machine.
func (r Restoring) WithEpochsOf(other Restoring) Restoring {
	all := map[string]uint64{}
	maps.Copy(all, r.Epochs)
	for name, epoch := range other.Epochs {
		all[name] = max(all[name], epoch)
	}
	r.Epochs = all
	return r
}
