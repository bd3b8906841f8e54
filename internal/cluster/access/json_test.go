package access

import (
	"encoding/json"
	"testing"
)

func TestJSONKeepsEveryByteOfARule(t *testing.T) {
	want := Config{[]Rule{{Prefix: "\xff\xfe", Deny: true}, {Identity: "a\x80", Verbs: []string{"get"}}, {Prefix: "/\ufffd", Flow: "identity"}}}
	encoded, err := json.Marshal(want)
	if err != nil {
		t.Fatal(err)
	}
	var got Config
	if err := json.Unmarshal(encoded, &got); err != nil || !got.Equal(want) {
		t.Errorf("got %#v, %v", got, err)
	}
}

func TestARuleOfTextHasTheJSONThatOlderBuildsWrite(t *testing.T) {
	const want = `{"Identity":"a","Verbs":null,"Prefix":"/é","Level":"","Flow":"","Deny":true}`
	if got, err := json.Marshal(Rule{Identity: "a", Prefix: "/é", Deny: true}); err != nil || string(got) != want {
		t.Errorf("got %s, %v", got, err)
	}
}
