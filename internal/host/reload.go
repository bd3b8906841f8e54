package host

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"time"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/pause"
)

const configPoll = 500 * time.Millisecond

// A rulebook keeps the cluster's admission rules apart from an edit of those in the machine's own file, so that
// neither undoes the other. Only `keyspace apply` changes the first, or sets the second aside.
// A supervisor tells others the cluster's rules, and writes those in force to cluster.yaml, which routers follow.
type rulebook struct {
	Cluster access.Config `json:"cluster"`
	File    access.Config `json:"file"`   // as last read
	Edited  bool          `json:"edited"` // the file's rules count
	Alone   bool          `json:"alone"`  // the file had the cluster's rules before it was edited, so it may lift them
	First   bool          `json:"first"`  // the file is as the directory began with it, so its levels and flows may be old

	Heard *heardRules `json:"heard,omitempty"`
}

// heardRules are those of a later file that the machine has heard of, and not taken. They lift no denial, and replace no level or flow.
type heardRules struct {
	Generation int           `json:"generation"`
	Rules      access.Config `json:"rules"`
}

func (b rulebook) inForce() access.Config {
	rules := b.Cluster
	switch {
	case !b.Edited:
	case b.Alone:
		rules = b.File
	case b.First:
		rules = b.Cluster.And(b.File)
	default:
		rules = b.File.And(b.Cluster)
	}
	if b.Heard != nil {
		return rules.And(b.Heard.Rules)
	}
	return rules
}

// reading returns the book after the machine's own file has been read.
func (b rulebook) reading(file access.Config) *rulebook {
	if !file.Equal(b.File) {
		b.Alone = b.Alone || b.File.Equal(b.Cluster)
		b.File, b.Edited, b.First = file, !file.Equal(b.Cluster), false
	}
	return &b
}

// given returns the book after the machine has been given a cluster file. afresh says that it is its first,
// or ends changes that it missed. One of those may have been an `apply`, so no edit goes on lifting a denial.
func (b rulebook) given(cluster access.Config, afresh bool) *rulebook {
	if afresh || !cluster.Equal(b.Cluster) {
		b.Cluster, b.Edited, b.Alone = cluster, b.Edited && !cluster.Equal(b.File), false
	}
	return &b
}

// openRulebook returns the rules with which a machine starts, before it hears from others. before is nil in a new directory.
func openRulebook(own *topology.Cluster, before *site) *rulebook {
	switch {
	case before == nil:
		return &rulebook{Cluster: own.Admission, File: own.Admission, Edited: true, First: true}
	case before.Rules != nil:
		return before.Rules.reading(own.Admission)
	}
	// An earlier build kept no book. It took a current file's rules at its start, and any file's edits while it ran.
	current := own.Generation >= before.cluster.Generation
	edited := current || own.Admission.Equal(before.cluster.Admission) || before.hasUnseenRules(own)
	return &rulebook{Cluster: before.cluster.Admission, File: own.Admission, Edited: edited, Alone: current}
}

// hasUnseenRules reports whether the machine's own file may have other rules than when it last ran.
func (s *site) hasUnseenRules(own *topology.Cluster) bool {
	if s.Rules != nil {
		return !own.Admission.Equal(s.Rules.File)
	}
	saved, err := os.Stat(own.Path)
	return !own.Admission.Equal(s.cluster.Admission) && (err != nil || saved.ModTime().After(s.readAfter.ModTime()))
}

// loadOwn reads a machine's own file. It may keep a blank that an earlier build took,
// since an upgrade that had the file mended would pass for an edit of all its rules.
func loadOwn(o MachineOptions) (*topology.Cluster, error) {
	own, refusal := topology.Load(o.Config)
	if refusal == nil {
		return own, nil
	}
	if own, err := topology.LoadSaved(o.Config); err == nil {
		if before, err := openSite(o.Dir); err == nil && !before.hasUnseenRules(own) {
			return own, nil
		}
	}
	return nil, refusal
}

// mayBeEdit reports whether the rules come from an earlier build's directory, in which an edit took the place of the cluster's.
func (b rulebook) mayBeEdit() bool { return b.Edited && !b.First && b.File.Equal(b.Cluster) }

// confirmRules takes such rules for the cluster's once every machine turns out to run them, so that a later file replaces them.
// Most are not enough: a split may spread the file of any other.
func (l *Local) confirmRules(ctx context.Context) error {
	l.mu.Lock()
	now := l.site
	l.mu.Unlock()
	if !now.Rules.mayBeEdit() || len(now.cluster.Machines) > 1+len(now.informants()) {
		return nil
	}
	client, err := now.asker()
	if err != nil {
		return err
	}
	defer client.Close()
	agreeing := 1
	for _, a := range client.filesOn(ctx, now.informants(), now.cluster.Generation-1) {
		if a.Cluster != nil && !a.Unconfirmed && a.Cluster.Admission.Equal(now.Rules.Cluster) {
			agreeing++
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if agreeing < len(now.cluster.Machines) || l.cancel == nil || l.Rules != now.Rules {
		return nil
	}
	return l.changeRules(&rulebook{Cluster: l.Rules.Cluster, File: l.Rules.File, Heard: l.Rules.Heard})
}

// followAdmissionRules takes edits of the admission rules from the user's cluster file. Nothing else in it takes effect by itself.
func (l *Local) followAdmissionRules(ctx context.Context) {
	for previous, handled := []byte(nil), []byte(nil); pause.For(ctx, configPoll); {
		text, err := os.ReadFile(l.config)
		// A file is read twice alike before it counts: half of one could lack a rule that denies.
		settled := err == nil && bytes.Equal(text, previous)
		previous = text
		if !settled || handled != nil && bytes.Equal(text, handled) {
			continue
		}
		rules, err := topology.ParseAdmission(text)
		if err == nil {
			err = l.takeAdmissionRules(rules)
		}
		if err != nil {
			l.log.Error("the admission rules stay as they were", "file", l.config, "error", err)
		}
		handled = text
	}
}

func (l *Local) takeAdmissionRules(rules access.Config) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.cancel == nil || rules.Equal(l.Rules.File) {
		return nil
	}
	if err := l.cluster.CheckAdmission(rules); err != nil {
		return err
	}
	if err := l.changeRules(l.Rules.reading(rules)); err != nil {
		return err
	}
	if kept := l.Rules.inForce().LiftedBy(rules); kept != "" {
		l.log.Error("the file lacks a denial of the cluster's, which stands until `keyspace apply` lifts it", "file", l.config, "denied", kept)
	}
	return nil
}

// dropEdit lets the cluster's rules alone count, unless the file has been edited again since the command looked.
func (l *Local) dropEdit(r *http.Request) (any, error) {
	var seen access.Config
	if err := json.NewDecoder(io.LimitReader(r.Body, maxClusterFileBytes)).Decode(&seen); err != nil {
		return nil, err
	}
	if l.Rules.Edited && l.Rules.File.LiftedBy(l.Rules.Cluster) != "" && !seen.Equal(l.Rules.File) {
		return nil, errors.New("the rules in the machine's own file were edited meanwhile: run the command again")
	}
	return nil, l.changeRules(&rulebook{Cluster: l.Rules.Cluster, File: l.Rules.File})
}

func (l *Local) changeRules(book *rulebook) error {
	next := l.site
	next.Rules = book
	if err := next.save(); err != nil {
		return err
	}
	l.Rules = book
	l.log.Info("admission rules changed", "own", book.Edited)
	return nil
}
