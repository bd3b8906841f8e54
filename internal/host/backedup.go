package host

import (
	"os"
)

// The time of this file in a machine's directory is that of the last backup.
const backupMark = "backed-up"

// lastBackup returns a Unix time, or 0 if the machine has heard of none.
func (d dir) lastBackup() float64 {
	info, err := os.Stat(d.path(backupMark))
	if err != nil {
		return 0
	}
	return float64(info.ModTime().Unix())
}
