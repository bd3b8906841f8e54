package poll

func progressOf(int) (Progress, bool) { return Progress{}, false }
