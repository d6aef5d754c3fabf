package docs

import (
	"go/ast"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// opensSomething matches the ways to a socket, a name server, a file or another program.
var opensSomething = regexp.MustCompile(`^(net\.(Dial|Listen(|[A-Z]\w*)$|Lookup|\w*Resolver|File)|tls\.(Dial|Listen)|http\.(Client|Default|Get|Head$|Post|Transport)|` +
	`netio\.|netproxy\.(Dial$|Direct|From)|(unix|syscall)\.(Socket|Connect|Open|SYS_(SOCKET|CONNECT|OPEN))|os\.[^E]|exec\.|slog\.|log\.)`)

func TestWhatCarriesASourcesBytesOpensNothing(t *testing.T) {
	rows := regexp.MustCompile("(?m)^\\| (`.*?) \\|").FindAllStringSubmatch(section(t, "What carries it"), 3)
	packages := slices.DeleteFunc(named(rows[0][1]+rows[1][1]+rows[2][1]), func(name string) bool { return !strings.Contains(name, "/") })
	for _, name := range sources(t, packages) {
		for node := range ast.Preorder(parse(t, name)) {
			if s, ok := node.(*ast.SelectorExpr); ok {
				if x, ok := s.X.(*ast.Ident); ok && opensSomething.MatchString(x.Name+"."+s.Sel.Name) {
					t.Errorf("%s uses %s.%s", name, x.Name, s.Sel.Name)
				}
			}
		}
	}
}
