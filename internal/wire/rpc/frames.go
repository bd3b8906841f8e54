package rpc

import (
	"encoding/binary"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// maxHeaderBytes limits one encoded header block, with its frame headers.
	maxHeaderBytes = 64 << 10
	// maxChatter limits the frames that carry no work, such as pings, in a
	// second in which no message is sent.
	maxChatter = 1000

	priorityBytes = 5
	settingBytes  = 6
)

// Violations that end a connection.
var (
	errProtocol    error = http2.ConnectionError(http2.ErrCodeProtocol)
	errFrameSize   error = http2.ConnectionError(http2.ErrCodeFrameSize)
	errFlowControl error = http2.ConnectionError(http2.ErrCodeFlowControl)
	errCompression error = http2.ConnectionError(http2.ErrCodeCompression)
	errExcess      error = http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
)

// readFrame acts on one frame, and perhaps on more of the bytes that are next. An error ends the connection.
func (t *transport) readFrame(h http2.FrameHeader, payload, next []byte) (more int, err error) {
	if err := t.in.check(h); err != nil {
		return 0, err
	}
	if h.Type == http2.FrameHeaders || h.Type == http2.FrameContinuation {
		if err := t.in.decode(h, payload); err != nil || t.in.block.id != 0 {
			return 0, err
		}
		if t.refusing.Load() {
			if more := t.side.(*serverConn).screen(h.StreamID, next); more > 0 {
				return more, nil
			}
		}
	}
	return 0, t.handleFrame(h, payload)
}

func (t *transport) handleFrame(h http2.FrameHeader, payload []byte) error {
	t.mu.Lock()
	defer t.unlock()
	if t.err != nil {
		return t.err
	}
	switch h.Type {
	case http2.FrameHeaders, http2.FrameContinuation:
		return t.side.headersLocked(h.StreamID, &t.in.headers, t.in.block.endStream)
	case http2.FrameData:
		return t.handleDataLocked(h, payload)
	case http2.FrameWindowUpdate:
		return t.handleWindowUpdateLocked(h.StreamID, int(binary.BigEndian.Uint32(payload)&maxWindow))
	case http2.FrameRSTStream:
		s, err := t.streamLocked(h.StreamID)
		if s != nil {
			s.closeLocked(resetStatus(http2.ErrCode(binary.BigEndian.Uint32(payload))))
		}
		return err
	case http2.FrameSettings:
		if !h.Flags.Has(http2.FlagSettingsAck) {
			if err := t.handleSettingsLocked(payload); err != nil {
				return err
			}
		}
	case http2.FramePing:
		if !h.Flags.Has(http2.FlagPingAck) {
			t.handlePingLocked(payload)
		} else if t.side.pingAckedLocked(binary.BigEndian.Uint64(payload)) {
			return nil
		}
	case http2.FrameGoAway:
		t.side.goAwayLocked(binary.BigEndian.Uint32(payload) & maxStreamID)
	case http2.FramePriority:
		if dependsOnItself(h, payload) {
			return errProtocol
		}
	default: // Unknown types mean nothing here.
	}
	return t.countChatterLocked()
}

// check applies the rules on a frame's place, stream and length.
func (in *inbound) check(h http2.FrameHeader) error {
	if in.block.id != 0 && (h.Type != http2.FrameContinuation || h.StreamID != in.block.id) {
		return errProtocol
	}
	placed, sized := true, true
	switch h.Type {
	case http2.FrameData, http2.FrameHeaders:
		placed = h.StreamID%2 == 1
	case http2.FrameContinuation:
		placed = in.block.id != 0
	case http2.FramePriority:
		placed, sized = h.StreamID != 0, h.Length == priorityBytes
	case http2.FrameRSTStream:
		placed, sized = h.StreamID != 0, h.Length == 4
	case http2.FrameSettings:
		placed = h.StreamID == 0
		sized = h.Length == 0 || h.Length%settingBytes == 0 && !h.Flags.Has(http2.FlagSettingsAck)
	case http2.FramePing:
		placed, sized = h.StreamID == 0, h.Length == 8
	case http2.FrameGoAway:
		placed, sized = h.StreamID == 0, h.Length >= 8
	case http2.FrameWindowUpdate:
		sized = h.Length == 4
	case http2.FramePushPromise:
		placed = false
	}
	if !placed || !in.greeted && h.Type != http2.FrameSettings {
		return errProtocol
	}
	if !sized {
		return errFrameSize
	}
	return nil
}

// decode adds a HEADERS or CONTINUATION frame to in.headers.
func (in *inbound) decode(h http2.FrameHeader, fragment []byte) error {
	plain := h.Type == http2.FrameHeaders && h.Flags&^http2.FlagHeadersEndStream == http2.FlagHeadersEndHeaders
	if plain && in.known.recall(fragment, &in.headers) {
		in.block.endStream = h.Flags.Has(http2.FlagHeadersEndStream)
		return nil
	}
	defer in.known.learn(fragment, &in.headers, plain)
	if h.Type == http2.FrameHeaders {
		in.headers = headers{}
		in.block.id, in.block.bytes = h.StreamID, 0
		in.block.endStream = h.Flags.Has(http2.FlagHeadersEndStream)
		var err error
		if fragment, err = unpad(h, fragment); err != nil {
			return err
		}
		if h.Flags.Has(http2.FlagHeadersPriority) {
			if len(fragment) < priorityBytes {
				return errFrameSize
			}
			in.headers.malformed = dependsOnItself(h, fragment)
			fragment = fragment[priorityBytes:]
		}
	}
	if in.block.bytes += frameHeaderBytes + int(h.Length); in.block.bytes > maxHeaderBytes {
		return errExcess
	}
	if _, err := in.decoder.Write(fragment); err != nil {
		return errCompression
	}
	if h.Flags.Has(http2.FlagHeadersEndHeaders) {
		in.block.id = 0
		if in.decoder.Close() != nil {
			return errCompression
		}
	}
	return nil
}

// dependsOnItself is the one check on a stream's priority, which is otherwise ignored.
func dependsOnItself(h http2.FrameHeader, priority []byte) bool {
	return binary.BigEndian.Uint32(priority)&maxStreamID == h.StreamID
}

// unpad strips the padding from a DATA or HEADERS frame, which share the flag.
func unpad(h http2.FrameHeader, payload []byte) ([]byte, error) {
	if !h.Flags.Has(http2.FlagDataPadded) {
		return payload, nil
	}
	if len(payload) == 0 || int(payload[0]) >= len(payload) {
		return nil, errProtocol
	}
	return payload[1 : len(payload)-int(payload[0])], nil
}

// streamLocked returns an open stream, nil for one that has closed, or an
// error for one that was never opened.
func (t *transport) streamLocked(id uint32) (*stream, error) {
	if id > t.lastStreamID || id%2 == 0 {
		return nil, errProtocol
	}
	return t.streams.get(id), nil
}

func (t *transport) handleDataLocked(h http2.FrameHeader, payload []byte) error {
	data, err := unpad(h, payload)
	if err != nil {
		return err
	}
	t.countReceivedLocked(len(payload))
	endStream := h.Flags.Has(http2.FlagDataEndStream)
	s, err := t.streamLocked(h.StreamID)
	if s != nil {
		s.receiveLocked(data, len(payload), endStream)
	} else if err == nil && h.StreamID > t.highestResetID {
		t.wordsFrameLocked(http2.FrameRSTStream, h.StreamID, uint32(http2.ErrCodeStreamClosed))
	}
	if err == nil && len(data) == 0 && !endStream {
		return t.countChatterLocked()
	}
	return err
}

func (t *transport) countReceivedLocked(bytes int) {
	if t.unackedBytes += bytes; t.unackedBytes >= connWindow/4 {
		t.wordsFrameLocked(http2.FrameWindowUpdate, 0, uint32(t.unackedBytes))
		t.unackedBytes = 0
	}
}

func (t *transport) handleWindowUpdateLocked(id uint32, increment int) error {
	if id == 0 {
		if increment == 0 {
			return errProtocol
		}
		if t.sendWindow += increment; t.sendWindow > maxWindow {
			return errFlowControl
		}
		return nil
	}
	s, err := t.streamLocked(id)
	if s == nil {
		return err
	}
	s.sendCredit += increment
	switch {
	case increment == 0:
		s.resetLocked(http2.ErrCodeProtocol, nil)
	case s.sendWindowLocked() > maxWindow:
		s.resetLocked(http2.ErrCodeFlowControl, nil)
	default:
		s.awaitTurnLocked()
	}
	return nil
}

func (t *transport) handleSettingsLocked(payload []byte) error {
	oldWindow := t.peerStreamWindow
	for ; len(payload) > 0; payload = payload[settingBytes:] {
		setting := http2.Setting{ID: http2.SettingID(binary.BigEndian.Uint16(payload)), Val: binary.BigEndian.Uint32(payload[2:])}
		if err := setting.Valid(); err != nil {
			return err
		}
		switch setting.ID {
		case http2.SettingHeaderTableSize:
			t.encoder.SetMaxDynamicTableSize(setting.Val)
			t.tableVersion++
		case http2.SettingMaxConcurrentStreams:
			t.peerMaxStreams = int(setting.Val)
		case http2.SettingInitialWindowSize:
			t.peerStreamWindow = int(setting.Val)
		default: // What is sent fits the smallest frames and header lists allowed.
		}
	}
	t.frameLocked(http2.FrameSettings, http2.FlagSettingsAck, 0, 0)
	if t.peerStreamWindow > oldWindow {
		for s := range t.streams.all() {
			if s.sendWindowLocked() > maxWindow {
				return errFlowControl
			}
			s.awaitTurnLocked()
		}
	}
	if !t.in.greeted {
		t.in.greeted = true
		t.side.greetedLocked()
	}
	return nil
}

func (t *transport) countChatterLocked() error {
	if t.chatter++; t.chatter < maxChatter {
		return nil
	}
	if t.in.now.Sub(t.in.chatterSince) < time.Second {
		return errExcess
	}
	t.chatter, t.in.chatterSince = 0, t.in.now
	return nil
}

var statusCanceled = status.New(codes.Canceled, "stream canceled")

// resetStatus gives the meaning in gRPC of an RST_STREAM frame.
func resetStatus(code http2.ErrCode) *status.Status {
	switch code {
	case http2.ErrCodeCancel:
		return statusCanceled
	case http2.ErrCodeRefusedStream:
		return statusGoingAway
	default:
		return status.New(codes.Internal, "stream reset: "+code.String())
	}
}
