package shardapi

// OpSweep has a varint packing.ID. It closes the dictionaries before that one, and has each replica trim all that are closed. Only a leader logs it.
const OpSweep Op = 62
