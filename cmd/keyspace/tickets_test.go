package main

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"slices"
	"strings"
	"testing"
)

// The zero level is System, which passes every queue, so nothing may get it by omission.
func TestEveryTicketNamesItsLevel(t *testing.T) {
	required := map[string]string{"admission.Ticket": "Level", "session.Write": "Ticket"}
	files := token.NewFileSet()
	for name := range strings.Lines(goList(t, "-f", `{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}`, "../../...")) {
		file, err := parser.ParseFile(files, strings.TrimSpace(name), nil, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		for node := range ast.Preorder(file) {
			literal, ok := node.(*ast.CompositeLit)
			if !ok || literal.Type == nil {
				continue
			}
			field := required[types.ExprString(literal.Type)]
			sets := func(e ast.Expr) bool {
				pair, ok := e.(*ast.KeyValueExpr)
				return ok && types.ExprString(pair.Key) == field
			}
			if field != "" && !slices.ContainsFunc(literal.Elts, sets) {
				t.Errorf("%v: no %s is given", files.Position(literal.Pos()), field)
			}
		}
	}
}
