package rig

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"

	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/wire/pause"
)

// lossRules has a machine drop that many of each million packets that come over its link. They are
// dropped on arrival, since a sender whose own kernel drops a packet is told so, and sends it again at once.
const lossRules = `table ip loss {
	counter lost {}
	chain arrivals {
		type filter hook input priority 0
		iifname eth0 numgen random mod 1000000 lt %.0f counter name lost drop
	}
}`

// losePackets has the chosen machines lose packets for as long as the flood lasts, and records how many that was.
func (r *rig) losePackets(ctx context.Context, start time.Time, add func(second int, s record.Sample)) error {
	lossy := slices.DeleteFunc(r.machines(), func(m *machine) bool { return len(r.LossAt) > 0 && !slices.Contains(r.LossAt, m.name) })
	pause.For(ctx, time.Until(start.Add(r.Plan.Calm)))
	for _, m := range lossy {
		_, err := m.nft(fmt.Sprintf(lossRules, r.LossPercent*10_000))
		if err != nil {
			return err
		}
	}
	pause.For(ctx, time.Until(start.Add(r.Plan.FloodEnd())))
	for _, m := range lossy {
		lost, err := m.stopLosing()
		if err != nil {
			return err
		}
		add(int(r.Plan.FloodEnd()/time.Second)-1, record.Sample{Counts: map[string]int64{record.PacketsLost: lost}})
	}
	return nil
}

func (m *machine) stopLosing() (lost int64, err error) {
	_, err = m.nft("flush chain ip loss arrivals")
	if err != nil {
		return 0, err
	}
	counter, err := m.nft("list counter ip loss lost")
	if err != nil {
		return 0, err
	}
	_, packets, _ := strings.Cut(counter, "packets ")
	_, err = fmt.Sscan(packets, &lost)
	return lost, err
}

// nft has nft carry out commands on the machine, and returns what it printed.
func (m *machine) nft(commands string) (string, error) {
	var output []byte
	err := m.do(func() (err error) {
		output, err = exec.Command("nft", commands).CombinedOutput()
		return err
	})
	if err != nil {
		return "", fmt.Errorf("have %s lose packets: nft: %w: %s", m.name, err, output)
	}
	return string(output), nil
}
