package objects

import (
	"bytes"
	"slices"
	"strconv"
)

// A repeat is what a patch says of an Event. A text that it leaves alone is nil.
type repeat struct {
	count         int32
	last, message []byte
}

// anyRepeat reads any JSON that has only those fields, and no null.
func anyRepeat(body []byte, oldCount int32) (repeat, bool) {
	const noText = "\xff" // which JSON cannot give
	patch := struct {
		Count         *int32  `json:"count"`
		LastTimestamp *string `json:"lastTimestamp"`
		Message       *string `json:"message"`
	}{&oldCount, new(noText), new(noText)} // so that a null shows
	if !decodeJSON(body, &patch) || patch.Count == nil || patch.LastTimestamp == nil || patch.Message == nil {
		return repeat{}, false
	}
	given := func(text string) []byte {
		if text == noText {
			return nil
		}
		return []byte(text)
	}
	return repeat{*patch.Count, given(*patch.LastTimestamp), given(*patch.Message)}, true
}

var escapedQuote = []byte(`\"`)

// usualRepeat is a quicker anyRepeat, for just the bytes that client-go writes, if nothing but the message's quotes needs an escape.
func usualRepeat(body []byte) (repeat, bool) {
	rest, begins := bytes.CutPrefix(body, []byte(`{"count":`))
	rest, ends := bytes.CutSuffix(rest, []byte(`"}`))
	digits, rest, _ := bytes.Cut(rest, []byte(`,"lastTimestamp":"`))
	last, message, whole := bytes.Cut(rest, []byte(`","message":"`))
	if !begins || !ends || !whole || len(body) > MaxBytes || !literal(last) {
		return repeat{}, false
	}
	for part := range bytes.SplitSeq(message, escapedQuote) {
		if !literal(part) {
			return repeat{}, false
		}
	}
	if bytes.Contains(message, escapedQuote) {
		message = bytes.ReplaceAll(message, escapedQuote, escapedQuote[1:])
	}
	count, err := strconv.ParseUint(string(digits), 10, 31)
	return repeat{int32(count), last, message}, err == nil && digits[0] != '0'
}

func literal(text []byte) bool {
	return !slices.ContainsFunc(text, func(c byte) bool { return c < ' ' || c > '~' || c == '"' || c == '\\' })
}
