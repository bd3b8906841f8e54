package poll

func delayAcks(int) {}
