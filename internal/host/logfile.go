package host

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"time"

	"gopkg.in/natefinch/lumberjack.v2"
)

const (
	logFileMiB    = 8 // there are two: the current file and the one before
	logQueueLines = 1024
	maxLineBytes  = 8 << 10
)

// A logFile is a bounded log that never makes its writers wait: a stalled
// disk must not stop the code that would report it. When its queue is full it
// drops lines, and says how many.
type logFile struct {
	lines   chan []byte // nil ends the writer
	done    chan struct{}
	dropped atomic.Int64
}

func newLogFile(name string) *logFile {
	f := &logFile{lines: make(chan []byte, logQueueLines), done: make(chan struct{})}
	go f.drain(&lumberjack.Logger{Filename: name, MaxSize: logFileMiB, MaxBackups: 1})
	return f
}

func (f *logFile) Write(p []byte) (int, error) {
	line := bytes.TrimSuffix(p[:min(len(p), maxLineBytes)], []byte("\n"))
	select {
	case f.lines <- append(bytes.Clone(line), '\n'):
	default:
		f.dropped.Add(1)
	}
	return len(p), nil
}

func (f *logFile) drain(file *lumberjack.Logger) {
	defer close(f.done)
	defer file.Close()
	for line := <-f.lines; line != nil; line = <-f.lines {
		if _, err := file.Write(line); err != nil {
			f.dropped.Add(1)
		} else if n := f.dropped.Swap(0); n > 0 {
			fmt.Fprintf(file, "time=%s level=WARN msg=\"log lines were dropped\" count=%d\n", time.Now().Format(time.RFC3339), n)
		}
	}
}

// Close gives the queued lines a second to reach the file.
func (f *logFile) Close() error {
	go func() { f.lines <- nil }()
	select {
	case <-f.done:
	case <-time.After(time.Second):
	}
	return nil
}
