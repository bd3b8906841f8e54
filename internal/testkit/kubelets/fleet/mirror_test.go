package fleet

import (
	"fmt"
	"strings"
	"testing"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

func settings(name string, version, edits int) *corev1.ConfigMap {
	return &corev1.ConfigMap{ObjectMeta: metav1.ObjectMeta{
		Namespace: "shop", Name: name, ResourceVersion: fmt.Sprint(version), Annotations: map[string]string{EditsAnnotation: fmt.Sprint(edits)},
	}}
}

// listedMirror has version 10 of one ConfigMap, from a list at version 20.
func listedMirror() *mirror {
	m := &mirror{selection: selecting("configmaps", "shop", "", "metadata.name=mine"), notes: new(notebook)}
	_ = m.Replace([]any{settings("mine", 10, 1)}, "20")
	return m
}

func TestAMirrorJudgesWhatItsWatchBrings(t *testing.T) {
	for name, c := range map[string]struct {
		bring func(*mirror) error
		wrong string
	}{
		"the next change":           {func(m *mirror) error { return m.Update(settings("mine", 21, 2)) }, ""},
		"a deletion":                {func(m *mirror) error { return m.Delete(settings("mine", 21, 1)) }, ""},
		"the same list":             {func(m *mirror) error { return m.Replace([]any{settings("mine", 10, 1)}, "20") }, ""},
		"a list past some changes":  {func(m *mirror) error { return m.Replace([]any{settings("mine", 30, 5)}, "40") }, ""},
		"a change from before":      {func(m *mirror) error { return m.Update(settings("mine", 20, 2)) }, "after version 20"},
		"a change past another":     {func(m *mirror) error { return m.Update(settings("mine", 22, 3)) }, "skipped"},
		"a create with no deletion": {func(m *mirror) error { return m.Add(settings("mine", 22, 0)) }, "skipped"},
		"another's object":          {func(m *mirror) error { return m.Add(settings("theirs", 21, 0)) }, "does not select"},
		"another's in a list":       {func(m *mirror) error { return m.Replace([]any{settings("theirs", 21, 0)}, "21") }, "does not select"},
		"an old bookmark":           {func(m *mirror) error { return m.Bookmark("19") }, "went back"},
		"an old list":               {func(m *mirror) error { return m.Replace(nil, "19") }, "went back"},
		"an old object in a list":   {func(m *mirror) error { return m.Replace([]any{settings("mine", 9, 0)}, "21") }, "listed version 9"},
	} {
		m := listedMirror()
		err := c.bring(m)
		if wrong := strings.Join(m.notes.take().Wrong, "; "); err != nil || (wrong == "") != (c.wrong == "") || !strings.Contains(wrong, c.wrong) {
			t.Errorf("%s: the mirror says %q and %v, want %q", name, wrong, err, c.wrong)
		}
	}
}

func TestAMirrorTellsBehindFromWrong(t *testing.T) {
	altered := settings("mine", 10, 1)
	altered.Data = map[string]string{"lost": "on the way"}
	same, later, theirs := summarize(settings("mine", 10, 1)), summarize(settings("mine", 21, 2)), summarize(settings("theirs", 11, 0))
	nothing := func(*mirror) error { return nil }
	bookmark := func(m *mirror) error { return m.Bookmark("30") }
	for name, c := range map[string]struct {
		bring  func(*mirror) error
		stored List
		lacks  bool
		wrong  string
	}{
		"the same":                   {nothing, List{25, []Summary{same, theirs}}, false, ""},
		"a later version":            {nothing, List{25, []Summary{later}}, true, ""},
		"other contents":             {nothing, List{25, []Summary{summarize(altered)}}, true, "where the store had"},
		"a deleted one":              {nothing, List{25, []Summary{theirs}}, true, ""},
		"a bookmark past a change":   {bookmark, List{25, []Summary{later}}, true, "never brought version 21"},
		"a bookmark past a deletion": {bookmark, List{25, nil}, true, "still has"},
		"a bookmark before either":   {bookmark, List{35, nil}, true, ""},
		"a change since the list":    {func(m *mirror) error { return m.Update(settings("mine", 26, 2)) }, List{25, []Summary{same}}, false, ""},
		"a deletion since the list":  {func(m *mirror) error { return m.Delete(settings("mine", 26, 1)) }, List{25, []Summary{same}}, false, ""},
		"a deletion that never was":  {func(m *mirror) error { return m.Delete(settings("mine", 24, 1)) }, List{25, []Summary{same}}, true, "never brought"},
		"a change that never was":    {func(m *mirror) error { return m.Update(settings("mine", 24, 2)) }, List{25, []Summary{same}}, true, "where the store had"},
	} {
		m := listedMirror()
		err := c.bring(m)
		lacks := m.lacks(m.selectFrom(c.stored))
		if wrong := strings.Join(m.notes.take().Wrong, "; "); err != nil || lacks != c.lacks || (wrong == "") != (c.wrong == "") || !strings.Contains(wrong, c.wrong) {
			t.Errorf("%s: the mirror says %v, %q and %v, want %v and %q", name, lacks, wrong, err, c.lacks, c.wrong)
		}
	}
}
