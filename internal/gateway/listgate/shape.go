package listgate

import (
	"hash/maphash"
	"net/url"
	"strings"

	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/selection"
)

// A Shape is the same for requests that cost about the same.
type Shape struct {
	hash uint64
	// confined reads are of one namespace or one node, and so are mostly narrow.
	confined bool
	// indexed reads are of one node's pods, which an apiserver takes from an index of its cache. If one is slow, it is that cache that is late.
	indexed bool
	get     bool
}

// A Form is how a read's objects end.
type Form int

// The forms.
const (
	Ungated     Form = iota // a watch that begins with no objects, or any read of one object by name
	Get                     // with the answer, which has one object at most
	List                    // with the answer
	MarkedWatch             // with a bookmark, as sendInitialEvents asks
	PlainWatch              // with nothing
)

var seed = maphash.MakeSeed()

// ShapeOf takes a list or a watch.
func ShapeOf(watch bool, path, rawQuery, accept string) (Shape, Form) {
	query, _ := url.ParseQuery(rawQuery) // the apiserver also skips the pairs that do not parse
	version := query.Get("resourceVersion")
	if strings.Trim(version, "0") != "" {
		version = "given"
	}
	var sendsAll bool
	asked := query["sendInitialEvents"]
	_ = runtime.Convert_Slice_string_To_bool(&asked, &sendsAll, nil) // which cannot fail
	selector, byName := shapeOfFields(query.Get("fieldSelector"))
	form := List
	switch {
	case byName, watch && !sendsAll && (version == "given" || len(asked) > 0):
		return Shape{}, Ungated
	case watch && sendsAll:
		form = MarkedWatch
	case watch:
		form = PlainWatch
	}
	hash := maphash.Comparable(seed, struct {
		form                                                Form
		laterPage                                           bool
		path, accept, fields, labels, limit, version, match string
	}{
		form, query.Get("continue") != "",
		path, accept, selector, query.Get("labelSelector"), query.Get("limit"), version, query.Get("resourceVersionMatch"),
	})
	ofOneNode := strings.Contains(selector, "spec.nodeName=*")
	exact := version == "given" && query.Get("limit") != "" || query.Get("resourceVersionMatch") == "Exact" || query.Get("continue") != ""
	fromCache := watch || version != "" && !exact
	return Shape{hash: hash, confined: strings.Contains(path, "/namespaces/") || ofOneNode, indexed: ofOneNode && fromCache && strings.HasSuffix(path, "/pods")}, form
}

// ShapeOfGet takes a read of one object, given its resource, or of a document such as OpenAPI's, given its path.
// Objects differ too much in size for one flow's gets to tell the cost of another's.
func ShapeOfGet(flow uint64, what string) Shape {
	return Shape{get: true, hash: maphash.String(seed, what) ^ flow}
}

// shapeOfFields leaves out the values that name a node or an object, since each of those selects about as much as the next.
func shapeOfFields(text string) (shape string, byName bool) {
	selector, err := fields.ParseSelector(text)
	if err != nil {
		return text, false
	}
	for _, term := range selector.Requirements() {
		namesOne := term.Operator != selection.NotEquals && term.Value != ""
		byName = byName || namesOne && term.Field == "metadata.name"
		if namesOne && (term.Field == "spec.nodeName" || strings.HasPrefix(term.Field, "involvedObject.")) {
			term.Value = "*"
		}
		shape += term.Field + string(term.Operator) + term.Value + ","
	}
	return shape, byName
}
