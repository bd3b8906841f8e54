package replica

import "example.com/keyspace.git/internal/wire/shardapi"

// The state takes a report from a later edition of the stripes as proof that a recovery has lost the switch to them, and follows it.
// That is wrong if the recovery has called the change off and gone on with the old stripes, since their later writes would be lost.
//
// So a recovered log records the calling off before it serves, and no leader then lets such a report into it.
// The file alone would not do: a machine that returns with a file from after the switch can lead before it has the new one.

// callOffLocked returns the command that a recovered leader proposes before it begins its epoch, if there is one.
// It tries once in a term, since the state refuses it if the log has the switch.
func (c *core) callOffLocked() (command shardapi.Command, due bool) {
	shard, status := c.Cluster.Latest().Shard(c.self.Shard.Name), c.node.Status()
	if shard == nil || !shard.CalledOff || c.store.Load().Stats().Epoch >= status.Epoch || c.proposer.calledOffIn == status.Term {
		return command, false
	}
	c.proposer.calledOffIn = status.Term
	withoutStripes := shardapi.Edition{Number: shard.Spares[0].Edition.Number}
	return shardapi.Command{Op: shardapi.OpPlanEdition, Body: withoutStripes.Append(nil)}, true
}

// isOfCalledOffStripe reports whether a report is of an edition that the log has called off, or has passed over for a later one.
func (c *core) isOfCalledOffStripe(body []byte) bool {
	stats := c.store.Load().Stats()
	if stats.Planned.Number <= stats.Edition.Number {
		return false
	}
	report, err := shardapi.ParseReport(body)
	return err == nil && report.Edition != stats.Planned && stats.Edition.Number < report.Edition.Number && report.Edition.Number <= stats.Planned.Number
}
