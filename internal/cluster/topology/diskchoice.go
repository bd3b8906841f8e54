package topology

import "go.yaml.in/yaml/v3"

const disksSetting = "disks_never_rolled_back"

// LacksDiskChoice reports whether a file is of a new cluster of several machines, and does not say whether disks are ever rolled back.
func LacksDiskChoice(text []byte) (bool, error) {
	s, err := decode(text, byHand)
	if err != nil {
		return false, err
	}
	return s.ID == "" && len(s.Machines) > 1 && !s.DisksNeverRolledBack && !s.has(path{disksSetting}), nil
}

// SetDisksNeverRolledBack records the operator's choice.
func SetDisksNeverRolledBack(never bool) Edit {
	return func(top *yaml.Node, _ *Cluster) error {
		return set(top, disksSetting, never, "With true, a power cut needs no operator, but a disk that is put back from a copy can lose writes.")
	}
}
