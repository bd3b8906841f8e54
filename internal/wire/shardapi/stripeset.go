package shardapi

// A StripeSet has a bit for each of a shard's stripes. It is its own encoding.
type StripeSet string

// Has reports whether a stripe is in the set.
func (s StripeSet) Has(number int) bool { return number/8 < len(s) && s[number/8]&(1<<(number%8)) != 0 }

// StripeSetOf returns the set of those among so many stripes for which has is true.
func StripeSetOf(stripes int, has func(number int) bool) StripeSet {
	var bits []byte
	for number := range stripes {
		if has(number) {
			bits = append(bits, make([]byte, number/8+1-len(bits))...)
			bits[number/8] |= 1 << (number % 8)
		}
	}
	return StripeSet(bits)
}
