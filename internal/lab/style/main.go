// Style checks that Go code takes one step on a line, so that a reader who skims misses none.
//
//	go run ./internal/lab/style FOLDER
//
// It has two rules. The header of an if, a switch or a for may begin with a declaration, and with
// no other statement. And an assignment has one value on its right, unless it is a swap.
// It also holds the product to package durable, for whatever makes, moves or removes a name on a disk.
//
// It reads syntax alone, so it sees the files of every platform, and cannot tell whether a call in a
// condition changes anything. It skips generated files and testdata.
package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"log"
	"os"
	"regexp"
	"slices"
	"strings"
)

const (
	stepInHeader = "a step hides in this header: put it on a line before"
	bareName     = "a power cut can undo this: use package durable"
	packed       = "several assignments share this line: give each its own, and mind their order"
)

func main() {
	log.SetFlags(0)
	if len(os.Args) != 2 {
		log.Fatal("usage: style FOLDER")
	}
	findings, err := checkTree(os.DirFS(os.Args[1]))
	if err != nil {
		log.Fatal(err)
	}
	if len(findings) > 0 {
		log.Fatal(strings.Join(findings, "\n"))
	}
}

// checkTree returns a line for each break of a rule, in all the Go files of a tree.
func checkTree(tree fs.FS) (findings []string, err error) {
	err = fs.WalkDir(tree, ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && path != "." && notOurCode(entry.Name()):
			return fs.SkipDir
		case entry.IsDir() || !strings.HasSuffix(path, ".go"):
			return nil
		}
		source, err := fs.ReadFile(tree, path)
		if err != nil {
			return err
		}
		found, err := checkFile(path, source)
		findings = append(findings, found...)
		return err
	})
	return findings, err
}

func notOurCode(folder string) bool {
	return strings.HasPrefix(folder, ".") || slices.Contains([]string{"testdata", "node_modules", "vendor"}, folder)
}

func checkFile(path string, source []byte) (findings []string, err error) {
	positions := token.NewFileSet()
	file, err := parser.ParseFile(positions, path, source, parser.ParseComments|parser.SkipObjectResolution)
	if err != nil || ast.IsGenerated(file) {
		return nil, err
	}
	for node := range ast.Preorder(file) {
		if hidesStep(node) {
			findings = append(findings, fmt.Sprintf("%s: %s", positions.Position(node.Pos()), stepInHeader))
		}
		if changesAName(node) && !notProduct.MatchString(path) {
			findings = append(findings, fmt.Sprintf("%s: %s", positions.Position(node.Pos()), bareName))
		}
		if isPacked(node) {
			findings = append(findings, fmt.Sprintf("%s: %s", positions.Position(node.Pos()), packed))
		}
	}
	return findings, nil
}

var notProduct = regexp.MustCompile(`_test\.go$|/rig/|^(internal/(lab|rigs|base/durable)|check|record|wicktest|cmd/wick-lab)/`)

func changesAName(node ast.Node) bool {
	name, selects := node.(*ast.SelectorExpr)
	return selects && slices.Contains([]string{"os.Mkdir", "os.MkdirAll", "os.Remove", "os.RemoveAll", "os.Rename"}, types.ExprString(name))
}

// hidesStep reports whether a node's header begins with a statement that is not a declaration.
func hidesStep(node ast.Node) bool {
	var first ast.Stmt
	switch node := node.(type) {
	case *ast.IfStmt:
		first = node.Init
	case *ast.SwitchStmt:
		first = node.Init
	case *ast.TypeSwitchStmt:
		first = node.Init
	case *ast.ForStmt:
		first = node.Init
	}
	if first == nil {
		return false
	}
	assignment, assigns := first.(*ast.AssignStmt)
	return !assigns || assignment.Tok != token.DEFINE
}

// isPacked reports whether a node has several values on its right, and is not a swap.
func isPacked(node ast.Node) bool {
	switch node := node.(type) {
	case *ast.AssignStmt:
		return len(node.Rhs) > 1 && !isSwap(node)
	case *ast.ValueSpec:
		return len(node.Values) > 1
	}
	return false
}

// isSwap reports whether both sides name the same things, which cannot be done a line at a time.
func isSwap(assignment *ast.AssignStmt) bool {
	return assignment.Tok == token.ASSIGN && slices.Equal(sortedText(assignment.Lhs), sortedText(assignment.Rhs))
}

func sortedText(expressions []ast.Expr) (text []string) {
	for _, e := range expressions {
		text = append(text, types.ExprString(e))
	}
	slices.Sort(text)
	return text
}
