package arena

const (
	// A small block has the most overhead for its size, so its class may keep
	// only one free slot in lastingWasteShare for good. Emptying slabs that are
	// nearly full takes many moves, so slots that come and go are left alone.
	smallSlotBytes    = 640
	lastingWasteShare = 32
)

// Settle gives back, or has Tidy give back, memory that has not been needed since the last call.
func (a *Arena) Settle() {
	if !a.reserveUsed {
		a.trimReserve(0)
	}
	a.reserveUsed = false
	for _, c := range a.classes {
		if c == nil || c.slotBytes > smallSlotBytes {
			continue
		}
		c.unwanted = max(0, c.leastFree-c.used/lastingWasteShare)
		c.leastFree = c.touched - c.used
		a.noteWaste(c)
	}
}
