package topology

import (
	"reflect"
	"regexp"
	"slices"
	"strings"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/wire/trust"
)

// sections has the parts of a cluster file, by the names that the YAML library's messages give their types.
var sections = map[string]reflect.Type{
	"topology.file":      reflect.TypeFor[file](),
	"topology.machine":   reflect.TypeFor[machineEntry](),
	"topology.shard":     reflect.TypeFor[shardEntry](),
	"topology.laneEntry": reflect.TypeFor[laneEntry](),
	"trust.Config":       reflect.TypeFor[trust.Config](),
	"access.Rule":        reflect.TypeFor[access.Rule](),
}

// notByHand names the settings that only commands write, or that earlier builds wrote.
var notByHand = strings.Fields("id generation removed members moving editions outgoing split from partitions partition_by")

var unknownSetting = regexp.MustCompile(`field (.+) not found in type (\S+)`)

// listKnownSettings rewrites a match of unknownSetting, so that it names the settings which may stand in that place.
func listKnownSettings(message string) string {
	match := unknownSetting.FindStringSubmatch(message)
	message = `unknown setting "` + match[1] + `"`
	section := sections[match[2]]
	if section == nil {
		return message
	}
	var names []string
	for field := range section.Fields() {
		if name, _, _ := strings.Cut(field.Tag.Get("yaml"), ","); len(name) > 1 && !slices.Contains(notByHand, name) {
			names = append(names, name)
		}
	}
	return message + ": the settings here are " + strings.Join(names, ", ")
}
