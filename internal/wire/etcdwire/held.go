package etcdwire

// heldField takes the place of a value that the router holds, and has a reference of package held. No client sees it.
const heldField = 8

// EachAnswer visits the answers to a shardapi.OpGets. kv is zero unless the key was found.
func EachAnswer(answers []byte, visit func(raw []byte, kv *KeyValue) error) (err error) {
	var kv KeyValue
	f := fields{rest: answers}
	for ; err == nil && f.next(); answers = f.rest {
		if err = kv.Parse(f.data); err == nil {
			err = visit(answers[:len(answers)-len(f.rest)], &kv)
		}
	}
	if f.bad {
		return ErrMalformed
	}
	return err
}

// LargestAnswer returns the size of the largest of the answers to a shardapi.OpGets.
func LargestAnswer(answers []byte) (size int) {
	for f := (fields{rest: answers}); f.next(); {
		size = max(size, len(f.data))
	}
	return size
}
