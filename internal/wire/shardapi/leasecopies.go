package shardapi

import "example.com/keyspace.git/internal/wire/codec"

// MaxEndedCopies is how many copies one reply to OpEndedLeases lists.
const MaxEndedCopies = 1024

// AppendLeaseCopies appends a list of copies to b.
func AppendLeaseCopies(b []byte, copies ...LeaseCopy) []byte {
	for _, c := range copies {
		b = c.Append(b)
	}
	return b
}

// ParseLeaseCopies decodes what AppendLeaseCopies wrote.
func ParseLeaseCopies(b []byte) (copies []LeaseCopy, err error) {
	r := codec.NewReader(b)
	for r.Len() > 0 && r.Err() == nil {
		copies = append(copies, ReadLeaseCopy(&r))
	}
	if r.Err() != nil {
		return nil, r.Err()
	}
	return copies, nil
}
