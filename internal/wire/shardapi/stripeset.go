package shardapi

// A StripeSet has a bit for each of a shard's stripes. It is its own encoding.
type StripeSet string

// StripesWhere returns the set of those of so many stripes that pass a test.
func StripesWhere(stripes int, in func(number int) bool) StripeSet {
	bits := make([]byte, (stripes+7)/8)
	for number := range stripes {
		if in(number) {
			bits[number/8] |= 1 << (number % 8)
		}
	}
	return StripeSet(bits)
}

// Has reports whether a stripe is in the set.
func (s StripeSet) Has(number int) bool { return number/8 < len(s) && s[number/8]&(1<<(number%8)) != 0 }
