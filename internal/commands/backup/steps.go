package backup

import (
	"bytes"
	"io"
	"time"
)

// maxSilence is how long a replica may take to send stepBytes.
const maxSilence = 15 * time.Second

// copyInSteps copies until either side fails, and ends with io.EOF if neither does. silence runs only while the
// replica is awaited: a bucket takes nothing while it uploads a part, and that is no fault of the replica's.
func copyInSteps(storage io.Writer, replica io.Reader, silence *time.Timer) (copied int64, err error) {
	var step bytes.Buffer
	for err == nil {
		silence.Reset(maxSilence)
		_, err = io.CopyN(&step, replica, stepBytes)
		silence.Stop()
		n, writeErr := step.WriteTo(storage)
		if copied += n; writeErr != nil {
			return copied, writeErr
		}
	}
	return copied, err
}
