package topology

import (
	"fmt"
	"regexp"
	"slices"

	"go.yaml.in/yaml/v3"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// knownTags are those that the decoder heeds. It drops any other, and so would read `! ci` as `ci`.
var knownTags = []string{literalTag, "!!binary", "!!bool", "!!int", "!!float", "!!null", "!!map", "!!seq", "!!merge"}

// loneTag matches where a value begins with the tag `!`, of which its node keeps no trace.
var loneTag = regexp.MustCompile(`^(&\S+(\s+#.*)*\s+)?!(<(!|%21)>)?(\s|$)`)

// checkTags refuses a value that begins with an exclamation mark which is not in quotes.
func checkTags(root *yaml.Node, text []byte) error {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), text) // YAML reads UTF-16 too
	if err != nil {
		return err
	}
	rests := restsOfText(string(text))
	var check func(*yaml.Node) error
	check = func(node *yaml.Node) error {
		tag := ""
		if node.Style&yaml.TaggedStyle != 0 && !slices.Contains(knownTags, node.Tag) {
			tag = node.Tag
		} else if loneTag.MatchString(textFrom(rests, node)) {
			tag = "!"
		}
		if tag != "" {
			return fmt.Errorf("line %d: YAML takes %+q for a tag and drops it, so the value would not be the one that you mean. No setting takes a negation, pattern or variable", node.Line, tag)
		}
		for _, child := range node.Content {
			if err := check(child); err != nil {
				return err
			}
		}
		return nil
	}
	return check(root)
}

// lineBreak matches all that YAML counts as one.
var lineBreak = regexp.MustCompile(`\r\n|[\r\n\x{85}\x{2028}\x{2029}]`)

// restsOfText returns the text from the start of each line on.
func restsOfText(text string) []string {
	rests := []string{text}
	for _, at := range lineBreak.FindAllStringIndex(text, -1) {
		rests = append(rests, text[at[1]:])
	}
	return rests
}

// textFrom returns the text from where a node begins.
func textFrom(rests []string, node *yaml.Node) string {
	if node.Line < 1 || node.Line > len(rests) {
		return ""
	}
	column, rest := 1, rests[node.Line-1]
	for i := range rest {
		if column == node.Column {
			return rest[i:]
		}
		column++
	}
	return ""
}
