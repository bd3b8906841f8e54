# A logout removed the witnesses

**Found by** a reader who compared the unit with systemd's manual. A test reproduced the removal, and logind itself was not run.

**How it would show.** logind empties `/dev/shm` of an ordinary user's files when that user logs out, whatever the unit says. The next crash of a replica, even months later, then counted as a reboot.

**Cause.** The replica went on writing to a file that no longer had a name.

**Fix.** A witness that has been removed is made again by the next write. The manual also creates a system user, whose files logind leaves alone.

**Test.** `TestAWitnessThatIsRemovedReturnsWithTheNextWrite`.

**Cost.** One `fstat` for each sync. Not measured.
