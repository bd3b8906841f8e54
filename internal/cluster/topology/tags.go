package topology

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// knownTags are those that the decoder heeds. It drops any other, and so would read `! ci` as `ci`.
var knownTags = []string{literalTag, "!!binary", "!!bool", "!!int", "!!float", "!!null", "!!map", "!!seq", "!!merge"}

// loneTag matches where a value begins with the tag `!`, of which its node keeps no trace.
var loneTag = regexp.MustCompile(`^(&\S+\s+)?!(\s|$)`)

// checkTags refuses a value that begins with an exclamation mark which is not in quotes.
func checkTags(root *yaml.Node, text []byte) error {
	lines := strings.Split(strings.TrimPrefix(string(text), "\ufeff"), "\n")
	var check func(*yaml.Node) error
	check = func(node *yaml.Node) error {
		tag := ""
		if node.Style&yaml.TaggedStyle != 0 && !slices.Contains(knownTags, node.Tag) {
			tag = node.Tag
		} else if loneTag.MatchString(textFrom(lines, node)) {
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

// textFrom returns the rest of the line on which a node begins.
func textFrom(lines []string, node *yaml.Node) string {
	if node.Line < 1 || node.Line > len(lines) {
		return ""
	}
	column, line := 1, lines[node.Line-1]
	for i := range line {
		if column == node.Column {
			return line[i:]
		}
		column++
	}
	return ""
}
