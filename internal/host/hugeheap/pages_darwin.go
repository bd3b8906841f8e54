package hugeheap

func allowed() bool               { return false }
func nearlyResident(uintptr) bool { return false }
func collapse(_, _ uintptr)       {}
