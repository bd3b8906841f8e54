package fanout

// A client resumes from the revision after a progress notice's, even backwards.
// So a notice always names the watcher's own cursor, never the shard's revision.
// As in etcd, a watch gets none until the shard has reached its start.

func (s *stream) scheduleNotices(h *Hub) {
	if s.notice.calendar == nil {
		s.notice = h.notices.book(s)
	}
}

// notifyIdle sends a notice to each watch that wants them and has had no event since the last round.
func (s *stream) notifyIdle() {
	s.notice = appointment{}
	for _, w := range s.watchers {
		if !w.notify {
			continue
		}
		s.scheduleNotices(w.hub)
		if !w.heard {
			if st := s.deliver(w); !w.heard && st.place == parked && st.through >= w.start {
				s.send(response{hub: w.hub, id: w.id, revision: st.through})
			}
		}
		w.heard = false
	}
}

func (s *stream) requestProgress() {
	for _, u := range s.hubs {
		if u.watchers == 0 {
			continue
		}
		if b := u.hub.awaitFeed(s); len(u.progress) == 0 || u.progress[len(u.progress)-1] != b {
			u.progress = append(u.progress, b)
		}
	}
}

func (s *stream) answerProgressRequests(overtook bool) {
	for _, u := range s.hubs {
		for len(u.progress) > 0 && (u.progress[0].fed.reached.Load() || overtook && s.hasPassed(u.hub, u.progress[0])) {
			s.answerProgress(u, u.progress[0].revision)
			u.progress = u.progress[1:]
		}
		if overtook && len(u.progress) > 0 {
			u.hub.awaitPass(s)
		}
	}
}

// hasPassed reports whether all the stream's watches of a hub have come through a barrier, and so need not wait for the feed.
func (s *stream) hasPassed(h *Hub, b *barrier) bool {
	if !b.read.reached.Load() {
		return false
	}
	for _, w := range s.watchers {
		if w.hub == h && w.start <= b.revision && s.deliver(w).through < b.revision {
			return false
		}
	}
	return true
}

// answerProgress tells the hub's watches that they have everything through at
// least revision. If all the stream's watches stand at one revision of one shard,
// a single notice says so, as in etcd. Otherwise each gets its own, when it is true.
func (s *stream) answerProgress(u *hubUse, revision int64) {
	var notices []response
	level := true
	for _, w := range s.watchers {
		if w.hub != u.hub || w.start > revision {
			continue
		}
		switch st := s.deliver(w); {
		case st.place == closed:
		case st.through < revision:
			w.owed = revision
		default:
			notices = append(notices, response{hub: w.hub, id: w.id, revision: st.through})
			level = level && st.through == notices[0].revision
		}
	}
	if len(notices) > 0 && len(notices) == len(s.watchers) && level {
		notices = notices[:1]
		notices[0].id = noWatchID
	}
	for _, notice := range notices {
		s.send(notice)
	}
}
